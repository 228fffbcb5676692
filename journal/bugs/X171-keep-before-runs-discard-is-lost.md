# X171: a keep just after a job's commit is lost

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

`detach --keep` exited 0 with a URI, and `run` then deleted the disk.

## Cause

`run` looked whether somebody had kept the disk, and discarded it in a second call.

## Fix

The node notes another's keep in [the job's hold](N1501-commit-publishes-next-disk.md), and decides under the VM's claim what the
release does. A `run` that has to repeat its own keep no longer leaks its disk either.

## Test

`TestACommittedDiskGoesUnlessAnotherHasKeptIt` and `test/known/fixed/x171-*.sh`.

## Cost

None.
