# X180: a failed resume's time to live deletes a kept disk

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

`attach --resume --ttl 6s` was killed, its repeat failed, and `detach --keep` followed. The disk, which had been kept for ever,
expired.

## Cause

Only the first reply told the command how to undo the resume, and a keep left the new time to live.

## Fix

The node decides. If no write has followed a resume, a keep with no `--ttl` of its own, or the job's end, leaves the longer of the
two times.

## Test

`TestAResumedDiskThatNoProcessHasWrittenToIsKeptAgain`, the model in `model_test.go`, and `test/known/fixed/x180-*.sh`.

## Cost

None.

## Tried or weighed, and dropped

Always going back to the old time would delete a disk whose resume had lengthened it.
