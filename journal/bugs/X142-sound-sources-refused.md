# X142: some sound sources are refused

## Who found it

Models that tested sources and staged publishes.

## How it showed

A zip with Deflate64, bzip2 or LZMA, an OVA with a flat extent, and `--base` on a file that had been published as another image were refused. An empty VHDX of 2 TiB was slow.

## Cause

There were no decoders, an archive gives one file, and `--base` judged by a note on the topmost file alone.

## Fix

A zip with bzip2 is read, and `--base` [compares the bytes](X104-wrong-base-publishes-corrupt-disk.md). An empty VHDX of 2 TiB from `qemu-img` took 0.06 s in one run.

Deflate64, LZMA and flat extents in an OVA stay open. Each needs a new decoder or reader, which was not built. The refusals say to unpack the archive.

## Cost

Nothing.

## Test

`TestUncommonFormsOfSupportedFilesAreRead`. `test/known/x142-*.sh` is expected to fail.
