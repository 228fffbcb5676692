# N63: a commit that failed on one origin was offered by the other

## Who found it

A model tester, working on the origins part.

## How it showed

One origin could not write the record. The command failed, and any host could attach the image.

## Cause

Each origin offered the image as soon as it had its own record.

## Fix

A commit is bound as `unfinished`, which no origin offers, announces or tags. Once all hold it, one more change finishes it. From
then on the command succeeds, even if an origin has yet to hear of that change. If the answer is lost, it repeats the step, and then
asks whether hosts could attach the image. A signal does not interrupt that step.

What is left cannot be closed: no message can make a change and its sender's exit code one event. A command that loses every origin
at the last step exits 75 and says that others may be able to attach the image. One that cannot print its result, or that is killed
then, has succeeded all the same. `commit --store` has one step, its record's link, and can fail in the sync after it.

## Test

`TestNobodyAttachesACommitThatFailed`, and `commitDisk` in the simulation.

## Cost

One more decision for each commit, and a second write of its record. A new `commit` needs upgraded origins.

## Tried or weighed, and dropped

Withdrawing the name needs the origin that has just failed, and leaves a time in which guests attach it. Exiting 0 with one copy
would break promise 6.
