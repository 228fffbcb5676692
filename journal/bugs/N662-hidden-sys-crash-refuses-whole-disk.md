# N662: with `/sys` hidden, a crashed file system had whole disks refused

## Who found it

A model tester, who was given the fixes of disks to break. No release had it.

## How it showed

ext4 crashed under writing guests, and was mounted again. Disks that had every acknowledged write were refused, even with their guests gone.

## Cause

Since [N421](N421-masked-sys-loses-writes.md), such a node flushes each write before it acknowledges it. But the receipt covered the write
before that flush, and still counted after the crash.

## Fix

An overlay that flushes each write makes no receipts. Its mark covers all that was acknowledged.

## Test

`TestAWriteThatAwaitsItsFlushIsNotClaimed`, which fails without the fix.

## Cost

None.
