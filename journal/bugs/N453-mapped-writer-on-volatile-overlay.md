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

On overlayfs and tmpfs, `publish` first hashes each block of the file. Every later read must match, and so must a last reading of the
whole. So a change is refused or left out, even if it is undone before the end.

## Test

`test/known/fixed/n453-*.sh` has both kinds of overlay. `TestAMappedWriteThatMovesNoTimeIsNoticed` has the undone write, on tmpfs. Each
fails without the fix.

## Cost

On those file systems, two more readings of the file's data, and up to 1 MB of memory for each GB. On 2 cores, publishing
1 GiB from tmpfs took 1.9 and 2.0 s, against 1.6 and 1.3.

## Tried or weighed, and dropped

`FIEMAP_FLAG_SYNC` should clean a volatile overlay's pages at no cost, but not those on tmpfs. Looking through `/proc/*/maps` misses
writers in other containers. Neither was built.
