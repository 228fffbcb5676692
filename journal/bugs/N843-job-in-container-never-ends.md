# N843: a job could not end its disk after its node had moved into a container

## Who found it

A model tester, working on the disks part. It came from the fix of [N669](N669-node-in-container-deletes-jobs-disks.md), and was never
released.

## How it showed

The jobs ended and detached, but their disks stayed held. The advised `detach --force` then deleted one that `--keep-on-failure` should have
kept.

## Cause

The node saw the caller as PID 0, and so as a job that had already lost the disk.

## Fix

A caller that the node cannot name is the job if it gives the tenancy's ID, as `run` does.

## Test

`TestAJobThatTheNodeCanNoLongerSeeEndsItsDiskByItsID`.

## Cost

None.
