# N644: a host that could make no socket failed jobs with 1, and was ready

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

With `nbd/` immutable, every job looked like a failed test, and `status` showed no problem.

## Cause

[N499](N499-immutable-vms-folder.md) was fixed for only one of the two folders that a disk needs.

## Fix

Any failure to make a disk's sockets exits 75, except that of giving them to the owner whom the caller named. The probe asks about both
folders.

## Test

`TestAHostWhoseSocketFolderIsImmutableSendsJobsAway`.

## Cost

None.
