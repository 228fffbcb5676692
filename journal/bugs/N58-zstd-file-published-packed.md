# N58: a zstd file that starts with a skippable frame was published packed

## Who found it

A model tester, working on the spec part.

## How it showed

With `--format raw`, or with no extension, the packed bytes were bound as the disk.

## Cause

Only the one of the 16 magic numbers that pzstd writes was known.

## Fix

All 16 are known.

## Test

`TestAZstdFileMayStartWithAnySkippableFrame`. It fails on 352526e.

## Cost

Nothing.
