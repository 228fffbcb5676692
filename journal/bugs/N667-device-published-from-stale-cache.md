# N667: a block device was published from its stale cache

## Who found it

A model tester, working on disks.

## How it showed

A device was published, a partition of it was changed, and the device was published again. While an idle process had it open, the second
name got the first one's bytes.

## Cause

The device's cached pages know nothing of writes to a partition, and the kernel drops them only at the last close.

## Fix

`publish` [reads past them](N704-partitions-unsynced-writes-left-out.md).

## Test

`test/known/fixed/n667-*.sh`. It fails without the fix.

## Cost

A device is read from the disk even if it is cached.
