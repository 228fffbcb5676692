# N704: a disk was published without a partition's cached writes

## Who found it

A model tester, who was given the latest fixes to origins and publishing to break.

## How it showed

`dd` had written to a partition that an idle process kept open, or the idle process had the whole disk mapped. The image lacked the write.

## Cause

[N667](N667-device-published-from-stale-cache.md)'s fix synced only the one device's cache, and cannot drop pages that are mapped.

## Fix

`publish` syncs the device's partitions, or its whole disk, and reads with `O_DIRECT`. Without their nodes it syncs the machine. If the
device takes no direct reads, it can only drop the unmapped pages. A user who may not open the device, and gives it as standard input, is
refused before that, as a run as `nobody` showed.

## Test

`test/known/fixed/n704-*.sh`, in both forms.

## Cost

A device is read with no read-ahead.
