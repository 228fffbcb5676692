# X2: damage to the last flushed records went unnoticed after a power loss

## Who found it

It was known, and had been [accepted to save a sync](../overlay-bounds.md#noticing-loss).

## How it showed

After a power loss and one damaged byte in the last flushed record, the disk was served without that write and with no error.

## Cause

A flush wrote the mark but did not sync it, so recovery could take flushed records for a torn tail.

## Fix

A flush syncs the log, then writes and syncs the mark, and fails if any of that does. The mark has gained a second checksum, which
says that it is exact. Earlier releases ignore that, so the format's version stays.

## Test

`TestDamageToTheLastFlushIsNoticedAfterAPowerLoss` and `TestAFlushFailsUnlessItsMarkIsSynced`. Both fail on 352526e.

## Cost

A flush that has something new makes two syncs in a row in place of one, and a boot has about 550 of those. Concurrent flushes
still share them. The disks of a plain `run` make none.

352526e against 51d26d6, in turns, with `bench/flushes.sh`: a boot waited 430, 348 and 422 ms for its writes and flushes, and now 595,
509 and 512. Under `run` it was 211, 181 and 196, and is 216, 202 and 223.

## What was tried or weighed

The two syncs cannot overlap: a mark that reached the device first would refuse a sound disk after a power loss. A record at the
log's end that vouches for the flush would be lost with the same sector.
