# N1800: a job that wrote nothing shortens a kept disk's life

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

A disk was kept for 48 hours. `run --resume --ttl 2s --commit` wrote nothing and failed to publish, and the disk was deleted seconds
later. A `detach --keep` or `--force` during the job did the same. 0.5.0 has it too.

## Cause

The fix of X180 gave the longer time back only when a job reported an outcome. A job that commits ends with a keep.

## Fix

Every end of a job's tenancy starts from `life.Disk.asLeft`.

## Test

`test/known/fixed/n1800-*.sh` and `TestADisksLifeFollowsTheModel`.

## Cost

None.
