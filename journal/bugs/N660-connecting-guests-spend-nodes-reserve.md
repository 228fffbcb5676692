# N660: guests that only connected took the node's whole reserve

## Who found it

A model tester, who was given the fixes of disks to break.

## How it showed

On a host with no inodes left, ten guests connected and wrote nothing. `detach --keep` then failed, and a drain was not saved. 352526e
does the same.

## Cause

The fix of [N540](N540-guests-spend-nodes-reserve.md) missed the markers of a disk's clients, which keep their inodes too.

## Fix

They leave half of the reserve to the node, as overlays do. All other uses of the reserve are the node's own commands and sockets.

## Test

`test/known/fixed/n660-*.sh`, which fails without the fix.

## Cost

None for a disk's first client, which since [N666](N666-lost-marker-expires-live-disk.md) needs no new inode.
