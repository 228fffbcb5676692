# N1506: an open brings old bytes back

## Who found it

A model that tested disks.

## How it showed

A program read old bytes from a `--file` after its write had returned, while another opened the file and stored to other pages.

## Cause

Each open dropped the cached pages of writes under way, and a read refilled them before the write had landed.

## Fix

Reads and writes no longer use the page cache. [X172](X172-open-file-misses-write.md) has the cost.

## Test

`test/system/files/open-keeps-new-bytes.sh`. Its second program now reopens the file for reading, since a second writer's
open is refused, which would have left the trigger out. It still fails without the fix.
