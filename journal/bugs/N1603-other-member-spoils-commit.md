# N1603: a stranger's refused connections spoil a commit

## Who found it

A model tester, working on the keys part.

## How it showed

Another member of the control group ran `qemu-img info` three times on a job's disk, and was refused. The sound job's commit failed.

## Cause

Every refusal counted towards the trouble `dropped`.

## Fix

The refusal of a user with no right to the disk is only logged.

## Test

`test/known/fixed/n1603-*.sh`.

## Cost

None.
