# N826: a failed or late block status was no trouble

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

With the origin paused, `qemu-img convert` waited for all of `--read-patience` and got EIO. The job exited 1 with `"trouble": []`.

## Cause

The meter did not wrap `Extents`, which can wait for the image's index.

## Fix

Such a request shows as a read that is waiting, and counts as a read if it is late or fails.

## Test

`TestAFailedBlockStatusIsAFailedRead`.

## Cost

None.
