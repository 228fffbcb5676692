# N540: guests' first writes took the node's whole reserve

## Who found it

A model tester, who was given the fixes of overlays to break. No release had it.

## How it showed

On a host with no inodes left, eight guests' first writes took all 16 files of the reserve. `detach --keep` then exited 75, and a drain
was not saved.

## Cause

The fix of [N303](N303-trim-fails-on-full-xfs-after-restart.md) let overlays make their small files from the reserve, and those keep
their inodes.

## Fix

Overlays leave half of the reserve to the node.

## Test

`test/known/fixed/n540-*.sh`, which fails without the fix.

## Cost

Fewer guests can begin writing on a host with no inodes.
