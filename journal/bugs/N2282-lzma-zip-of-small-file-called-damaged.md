# N2282: an LZMA zip of a small file is called damaged

## Who found it

A model, while [testing the fixes of publishing](../testing/fixes-of-publishing.md).

## How it showed

Zips that `7zz a -tzip -mm=LZMA` made of disks of 5 and 7 MiB were refused as "truncated or damaged". So were those made with `lc=8`.

## Cause

7-Zip fits the dictionary to a small file. `xz` takes an lzma header only if the size of its dictionary has at most two significant bits.

## Fix

The size is rounded up, which changes no output. Settings that `xz` lacks are refused as such, with the advice to unpack the file: more than
4 bits of literal context and position, or more than 256 GiB with no end mark.

## Test

`TestAZipsLZMASettingsAreNotTakenForDamage`, which was seen to fail without the fix. No test has a file above 256 GiB.

## Cost

Up to half as much memory again for such a dictionary.

## Tried or weighed, and dropped

Rounding to a power of two would take a dictionary of 1.5 GiB past the limit on memory.
