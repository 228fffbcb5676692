# X7: a plain `run` disk does not survive a power loss

## Who found it

It was known: [the design](../unsynced-disks.md) chose it.

## How it showed

The README promised that flushed writes survive a power loss. Those on the disk of a plain `run` do not, and the disk is then
refused.

## Cause

Such a disk is deleted when its job ends, and a power loss ends the job, so nobody could read what a sync had saved. The manual
and promise 5 said so, and the README left the exception out.

## Fix

The behaviour stays, and the README states the exception. `--keep-on-failure`, `--resume` and `attach` give a disk that is synced.
The one way in which such a disk was wrongly confirmed is [N2](N2-keep-succeeds-after-failed-sync.md).

## Test

The tests in `internal/node/unsynced_test.go` show that the disk is never served after a power loss or a new mounting.

## Cost

None.

## Why it stays

After a power loss the job is dead, and its end would have deleted the disk, so no reader can miss a write. After a new mounting the
job gets errors and the trouble `refused`, and never old bytes. A job whose disk could be published or kept has a synced one.
Syncing the rest would slow every job's flushes, and spare only a job whose host's file system is unmounted under it.
