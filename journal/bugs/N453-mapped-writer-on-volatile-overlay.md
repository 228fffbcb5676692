# N453: a writer that had mapped the image went unnoticed on a volatile overlay

## Who found it

A model tester, working on the operator's tools.

## How it showed

On an overlay that is mounted `volatile`, `publish` exited 0 and bound an image with the old first sector and the new last one. An
overlay on tmpfs did the same.

## Cause

The fix of [N373](N373-mapped-writer-on-overlayfs.md) relies on a sync to clean the file's pages, so that the next store moves its
times. There a sync does nothing.

## Fix

On overlayfs a file's stamp includes a hash of its data, taken before and after the publish.

## Test

`test/known/fixed/n453-*.sh` has both kinds of overlay. Each fails without the fix.

## Cost

On overlayfs, two more readings of the file's data. On those two kinds, a change through a mapping that is undone again before the end
still leaves no trace.

## Tried or weighed, and dropped

`FIEMAP_FLAG_SYNC` should clean a volatile overlay's pages at no cost, but not those on tmpfs. Looking through `/proc/*/maps` misses
writers in other containers. Neither was built.
