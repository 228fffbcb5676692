# N115: small writes got ENOSPC at 69% of `--overlay-limit`

## Who found it

A model tester, working on the disks part.

## How it showed

A guest that wrote one sector after another was refused at 69% of its limit, and one that wrote 1 KiB at 79%. The manual says 85%.

## Cause

Each write kept a record and a range in the map, about 170 bytes in all. Compaction joins neighbours, but chose only segments with
garbage.

## Fix

Before a write is refused, compaction also takes the segments in which joining would save a twentieth. Sectors that adjoin nothing
in their segment still cost 170 bytes each, which the manual now says.

## Test

`TestSmallWritesCanFillTheLimit`. It fails on 352526e.

## Cost

Near its limit, such a guest waits while its data is copied once.
