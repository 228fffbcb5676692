# N1127: commands on a disk exited 1 while its folder took no change

## Who found it

A model tester, working on the hosts part.

## How it showed

With `vms/` immutable, `run --resume`, `attach --fresh` and every `detach` exited 1, so a job would not be retried.

## Cause

Only some error numbers counted as failures of the host, and EPERM is not among them, since a wrong `--socket-owner` gives it too.

## Fix

Any failure to save a disk's record or to delete a disk is the host's, as one to make a disk already was.

## Test

`TestAResumeThatIsNotSavedLeavesTheKeptDiskOpenToReaders`.

## Cost

None.
