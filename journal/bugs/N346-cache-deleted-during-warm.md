# N346: a host whose cache is deleted during `warm --farm --wait` counts as warm

## Who found it

A model tester, who was given the fixes of `publish` and `warm` to break.

## How it showed

While the command waited for a slow host, another's cache folder was deleted. The command exited 0, and that host held nothing.

## Cause

`orders.outcomes` takes a success back only if the share changes, and the loss of the cache starts no pass of the placer.

## Fix

The cache follows a set of pieces exactly (`cache.Watch`), whatever removes them: deletion, damage or eviction. A host watches its
share and the order's hot set, and takes its success back while a piece is missing. The waiting command then gives a new order, and
exits 1 if the third is lost too.

The cache notices a deletion within a second and the host reports within another, so a command that ends in those 2 s misses it.

## Test

`TestAHostWhoseCacheIsDeletedDuringTheWaitIsWarmedAgain` and `TestAWatchFollowsItsOwnPieces`.

## Cost

Up to a bit for each cached piece in each watch, of which there are at most 36. An eviction looks each piece up in every watch,
under the cache's lock. An older command exits 1 instead of ordering again.

## What was weighed

A host that refetched by itself would do so for days, since it does not know whether anybody still waits, and two images could
evict each other for ever.
