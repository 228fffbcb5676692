# N63: a commit that failed on one origin was offered by the other

## Who found it

A model tester, working on the origins part.

## How it showed

One origin could not write the record. The command failed, and any host could attach the image.

## Cause

Each origin offered the image as soon as it had its own record.

## Fix

A commit is bound as `unfinished`, which no origin offers, announces or tags. Once all hold it, one more change finishes it. The
command repeats that step until the origins [have confirmed it](N800-confirmed-commit-on-one-origin.md). A signal does not interrupt a try.

[N880](N880-commit-cut-off-at-last-step.md) is about a command that is cut off at that step.

## Test

`TestNobodyAttachesACommitThatFailed`, and `commitDisk` in the simulation.

## Cost

One more decision for each commit, and a second write of its record. A new `commit` needs upgraded origins.

## Tried or weighed, and dropped

Withdrawing the name needs the origin that has just failed, and leaves a time in which guests attach it. Exiting 0 with one copy
would break promise 6.
