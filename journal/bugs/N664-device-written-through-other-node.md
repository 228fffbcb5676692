# N664: a block device that was written through another node was published torn

## Who found it

A model tester, working on disks.

## How it showed

During a publish, `dd` wrote to a partition of the device, or QEMU wrote through another node of it. `publish` exited 0 with the second
write and without the first.

## Cause

Locks and times belong to one node, and not to the device.

## Fix

A device's stamp includes the kernel's counts of sectors written and discarded, read after a sync.

## Test

`test/known/fixed/n664-*.sh`. Both of its cases fail without the fix.

## Cost

One more sync of the device. The counts miss a device whose `queue/iostats` is off, and a partition that is written through the whole disk.

## Tried or weighed, and dropped

The whole disk's counts would refuse a partition whenever its neighbour is in use.
