# N1127: commands on a disk exited 1 while its folder took no change

## Who found it

A model tester, working on the hosts part.

## How it showed

With `vms/` immutable, `run --resume`, `attach --fresh` and every `detach` exited 1, so a job would not be retried.

## Cause

EPERM and EACCES were not among the failures of the host.

## Fix

They are.

## Test

`TestAResumeThatIsNotSavedLeavesTheKeptDiskOpenToReaders`.

## Cost

None.
