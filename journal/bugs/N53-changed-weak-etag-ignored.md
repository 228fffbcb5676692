# N53: a changed weak ETag was ignored

## Who found it

A model tester, working on the spec part.

## How it showed

A file was overwritten during a download. Its weak ETag changed and its date did not, and `publish` bound half of each version.

## Cause

`versionOf` threw a weak ETag away and went by the date.

## Fix

Headers no longer count: see [N52](N52-resumed-download-joins-two-images.md).

## Test

`TestAFileOverwrittenUnderOneConnectionIsRefused`, with a weak ETag and a fixed date. It fails on 352526e.

## Cost

As for N52.
