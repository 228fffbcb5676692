# X142: some sound sources were refused

## Who found it

Models that tested sources and staged publishes.

## How it showed

A zip with Deflate64, bzip2 or LZMA, an OVA with a flat extent, and `--base` on a file that had been published as another image were refused. An empty VHDX of 2 TiB was slow.

## Cause

There were no decoders, an archive gave one file, and `--base` judged by a note on the topmost file alone.

## Fix

A zip's LZMA goes to `xz` under an lzma file's header, and its Deflate64 to `platform/deflate64`. Each file's length and CRC are checked as before.

`extentGatherer` saves a VMDK descriptor and its extents, flat or sparse and in any order, and hands them on as one file. So the one rule of choice and the manifest's check apply unchanged.
An extent is never looked for outside the archive.

`--base` [compares the bytes](X104-wrong-base-publishes-corrupt-disk.md). An empty VHDX of 2 TiB from `qemu-img` took 0.06 s in one run.

## Test

`TestAZipWithDeflate64OrLZMAIsRead`, `TestADescriptorInAnArchiveIsReadWithItsExtents` and `test/known/fixed/x142-*.sh` fail without the fix. `TestACutOrDamagedFileGivesItsDiskOrNothing` has the three new forms,
and `TestExtentsInAnArchiveMustBeWholeAndTheOnlyDisk` has the refusals.

Zips from 7-Zip, with and without LZMA's end mark, and archives of three VMDK forms from `qemu-img`, all gave the raw disk's digest.

## Cost

Extents need room in `TMPDIR`. So does a `-flat.vmdk` that is alone in an archive, which used to be streamed.
For an ext4 disk of 160 MiB, one run each took 0.7 s with deflate, 0.8 s with Deflate64, 2.0 s with LZMA, and 1.1 s as a flat OVA.

## Tried or weighed, and dropped

A search found no well-kept Go library for Deflate64, and `unzip` would be one more program to install. Streaming a single flat extent would need no room, but would be a second way to read extents.
