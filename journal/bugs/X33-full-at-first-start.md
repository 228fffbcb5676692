# X33: `rm` and `gc` failed on a store that was full when its origin first started

## Who found it

The history check, which then excused it.

## How it showed

Both failed for lack of space, so no command could free any.

## Cause

Only a running origin made the reserve, and a removal must be written before anything may go.

## Fix

`publish --store` makes the reserve too, and a backup brings its own. With no reserve left, a removal takes the room of the
receipts, which is enough for a small catalogue and so for deleting whole packs. **A full disk with neither a reserve nor enough
receipts still cannot record a removal.**

## Test

`TestAStoreHasItsReserveBeforeItHasAnOrigin` and `TestAStoreWithoutAReserveStillRecordsARemoval`.

## Cost

The first `publish --store` writes up to 164 MiB more.

## Tried or weighed, and dropped

Deleting packs before the removal is durable could leave a live name without its data after a crash.

Making the empty tombstone the removal, when the catalogue finds no room, was built. It passed the script, which has one origin and one
name, and was not kept:

- Several origins must first write a notice into their catalogues, so it helps no farm of two.
- Several names would no longer go all or none, and a failed `rm` could strike later, as in [N30](N30-failed-rm-strikes-at-restart.md).
- The farm's identity could not be saved either, and hosts take removals with no farm for an earlier release's.

The script's store needs 20 KiB for its first removal, and has only 4 KiB that are not packs. So nothing more can be given up there.

Padding each record with 32 KiB of spaces, to be cut off in place, was built too, since every backup has the records. It passed the
script, but not with a store that 352526e had written. It was not kept: it is a second reserve, and an origin reads every record each second.

Keeping those 20 KiB in the file system's metadata was tried on full file systems, and not built into the origin. Extended attributes
and short symbolic links held them on tmpfs and btrfs. ext4 took no attribute of 1 KiB, and 79 links of 366. XFS took neither, nor
an empty file, and allowed only a rename. So it would pass the script, which uses tmpfs, and fail on the usual disks.
