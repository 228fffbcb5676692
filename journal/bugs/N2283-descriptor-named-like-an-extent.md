# N2283: a descriptor that is named like an extent counts as a second disk

## Who found it

A model, while [testing the fixes of publishing](../testing/fixes-of-publishing.md).

## How it showed

A tar of `win-s2019.vmdk` and `win-s2019-flat.vmdk`, as `qemu-img` wrote them, was refused for having two disks.

## Cause

A file that came before any descriptor was taken for an extent by its name alone.

## Fix

A short file with the text of a descriptor is one, unless another has named it as an extent.

## Test

`TestADescriptorInAnArchiveIsReadWithItsExtents`, which was seen to fail without the fix.

## Cost

None.

## Tried or weighed, and dropped

Going by the text alone would let a guest have its archive refused, by writing a descriptor at the start of a later extent.
