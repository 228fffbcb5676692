# N1440: a loop device was published while a write to its file was under way

## Who found it

A model tester, who was given the fix of [N1143](N1143-write-under-way-published-torn.md) to break. 352526e has it too.

## How it showed

One large direct write to a file was under way. `publish` of the file's read-only loop device bound an image that was part new and part old.

## Cause

N1143's fix left out the file behind a loop device, since the device is read three times anyway. But those readings all came from the file's cached pages.

## Fix

That exception is gone.

## Test

`fixed/n1440-write-under-way-behind-loop-device.sh` fails without the fix. It slows the publish down. The finder's script did not, and still fails if the write
makes no progress in the publish's quarter of a second. That is the manual's limit for a writer that takes no locks.

## Cost

Two more readings of such a file, if it has changed in the last ten minutes and may be open for writing, as it is by a writable loop device.
[The timings](../testing/costs-and-gaps.md#publishing) are with the others.

## Later

[One rule](../proving-sources.md) replaced this fix and N1143's. A file that the kernel says is open for writing is now refused, also behind a read-only loop
device, whether or not the write makes progress. `TestAnIdleWriterBehindALoopDeviceIsKnown` checks that.
