# N81: a deleted cache kept its space from guests

## Who found it

A model tester, working on the core part.

## How it showed

After `rm -r cache`, a guest got ENOSPC on a disk that held nothing.

## Cause

The node kept the deleted files open. With no folder to `stat`, it counted none of their bytes as spare, and took a failed
`statfs` for room.

## Fix

Deleted segments are closed ([N80](N80-deleted-cache-still-advertised.md)). The cache measures the folder above its own while that
is missing, and the node keeps its last answer about the cache's file system ([N74](N74-hung-cache-blocks-writes.md)).

## Test

`TestADeletedCacheGivesItsRoomToGuests`. It fails on 352526e.

## Cost

Nothing.
