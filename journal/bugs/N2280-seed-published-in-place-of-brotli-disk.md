# N2280: a seed is published in place of a disk in Brotli

## Who found it

A model, while [testing the fixes of publishing](../testing/fixes-of-publishing.md).

## How it showed

A tar of `root.raw.br` and `seed.img` was published with exit 0, and with the digest of the seed.

## Cause

The fix for [X70](X70-container-with-no-header-is-published.md) judged only the file that had been chosen. The choice itself went by magic numbers, and by the extensions of
packers that `publish` can read. So a Brotli file that was no larger than the other disk was a companion.

## Fix

A file of no known kind counts as a disk if its head unpacks as Brotli to the start of one. A name such as `data.raw.br` counts too.

## Test

`TestASmallDiskIsNotPublishedInPlaceOfTheOneBesideIt` and `test/known/fixed/n2280-*.sh`. Both were seen to fail without the fix.

## Cost

Up to 68 KiB are decoded for each companion.

## Tried or weighed, and dropped

Counting every Brotli file would refuse a disk beside its packed release notes.
