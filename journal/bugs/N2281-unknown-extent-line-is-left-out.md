# N2281: an extent with a damaged line is left out of the disk

## Who found it

A model, while [testing the fixes of publishing](../testing/fixes-of-publishing.md).

## How it showed

One of three extents in a VMDK descriptor began with `rw` or `RX`. `publish --follow-backing` exited 0, with a disk of the other two.
A partition table that states the full size would have caught that.

## Cause

Only lines that began with `RW`, `RDONLY` or `NOACCESS` counted as extents, and the rest were passed over. So was everything after a zero byte.

## Fix

Any line that quotes a name counts, unless it is a comment or a setting. One that cannot be read is refused, as is an extent after a zero byte.

## Test

`TestAnExtentsDamagedLineIsNotPassedOver` and `test/known/fixed/n2281-*.sh`. Both were seen to fail without the fix, on `rw`.

## Cost

None for a sound descriptor in upper case.

## Tried or weighed, and dropped

Reading `rw` as `RW` was weighed. `qemu-img` leaves that line out, so the user may expect either disk.
