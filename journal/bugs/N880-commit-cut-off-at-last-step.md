# N880: a commit that is cut off at its last step may have shared the disk

## Who found it

A model, reading what [N63](N63-failed-commit-on-one-origin.md) had left as an exception to promise 3. A model tester found the
first two ways at the same time, as N801.

## How it showed

`commit` exited non-zero, and others could attach the image:

- The deciding origin died before it answered or told the other. The command gave up at once, and the step took effect at the restart.
- Its standard output was full, or a closed pipe.
- With `--store`, the sync after the record's link failed.
- It was killed.

## Cause

The command ended while the outcome was open, or failed for a reason that came after the step.

## Fix

A step that may have been made is repeated until every origin has it, or as many as `--min-origins` asks, for up to a minute. A commit
reserves room for its result first, and fails there if it cannot. After the last step, a result that cannot be printed goes to the log,
and the exit code is 0. `commit --store` deletes the record whose sync has failed.

## Why the first fix could go no further

**A killed command.** Promise 6 needs the image to be attachable before the exit with 0, so the step comes first. A kill between the two
sends the origins what that exit does: a closed connection. They must keep the image in one history, so they keep it in the other. An
observer on the host could tell them the exit code, but guests can attach until its word arrives, and it can be killed too.

**An origin that stays away.** A lost order and a lost answer look the same, and a withdrawal is one more order. So a command that is
interrupted in that wait, or has waited for a minute, exits 75 and says that others may be able to attach the image. Exit 0 would
[lose the image with one disk](N800-confirmed-commit-on-one-origin.md).

**`--store` on a failing disk.** A running origin may read the record before it is deleted, or the disk may refuse that too. The message says so.

## Tests of the first fix, most of which went with it

`TestACommitOutlastsAnOriginThatIsLostAtItsLastStep`, `TestACommitThatCannotPrintSharesOnlyIfItSucceeds` and
`TestACommitIntoAStoreIsWithdrawnIfItsSyncFails` fail without the fix.

## Cost

A commit whose origin dies at the last step waits for it. A commit into a pipe whose reader has gone exits 0, and not 141.

## Tried or weighed, and dropped

| Design | Why not |
|---|---|
| Finish on the origin that is left | The success, and the tag's move, would be on one disk, without `--min-origins`. |
| Print the result before the last step | A failed commit would print a digest, and the JSON says what that step did to the tag. |
| Wait with no limit | An origin that is gone for good would hang the job. |

## The fix: one log

The entry in [the log](../one-log.md) is the one step that makes a commit, and the promise now follows that step and not the exit. Exit 0 means made, and exit 1 never made. A signal, or 75 with
`"outcome":"unknown"`, means unknown, and the same command settles it. A commit waits until its output takes bytes before it begins, so a stalled reader no longer widens the gap.

`fixed/n880-commit-killed-after-last-step.sh` and `TestAnUnknownOutcomeIsSaidAndARepeatSettlesIt` check it.

A command that is killed still cannot report.
