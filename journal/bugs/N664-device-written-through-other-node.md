# N664: a block device that was written through another node was published torn

## Who found it

A model tester, working on disks.

## How it showed

During a publish, `dd` wrote to a partition of the device, or QEMU wrote through another node of it. `publish` exited 0 with the second
write and without the first.

## Cause

Locks and times belong to one node, and not to the device.

## Fix

A block device gets [N453's hashes](N453-mapped-writer-on-volatile-overlay.md), read past its cached pages.

## Test

`test/known/fixed/n664-*.sh`, and `TestAPartitionThatIsWrittenThroughItsDiskIsRefused`. They fail without the fix.

## Cost

Two more readings of the device.
[The timings](../testing/costs-and-gaps.md#publishing) are with the others.

## Tried or weighed, and dropped

The kernel's counts of sectors written cost nothing, and were the first fix. They miss a device whose `queue/iostats` is off, and a
partition that is written through the whole disk.
