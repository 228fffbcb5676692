# N2260: a cancel deletes the disk of a contained job that has passed

## Who found it

A model tester, who tried to break [the later fixes of jobs](../testing/later-fixes-of-jobs.md).

## How it showed

The command of `run --commit` in a container exited 0 while the node was down, and `run` then got TERM. The disk was neither published nor kept.
No release had the bug.

## Cause

The fix of X121 waited for the node before the job's verdict, as in [N2222](N2222-cancel-deletes-a-passed-file-jobs-disk.md).

## Fix

A job that commits does not wait there, since the node refuses to keep a disk that is in use. That change was made independently, and had no test.

## Test

`test/known/fixed/n2260-*.sh`, which fails without the fix.

## Cost

None.
