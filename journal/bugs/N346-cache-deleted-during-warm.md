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

A report is of an earlier moment, by up to 2 s, or 7 s from a host that has gone silent. So once the last host is done, the command
repeats the order with a greater `check`. Each host then looks for deleted files, and reports with that number. The command waits for
those reports, and prefers them to what another origin heard earlier. Every host that it counts thus held the image after the last
one had finished. Older hosts and origins carry no number, and their reports count as they are.

## Test

`TestAHostWhoseCacheIsDeletedDuringTheWaitIsWarmedAgain`, `TestACacheThatIsDeletedAsTheWaitEndsIsNoticed`,
`TestAWaitForWarmingEndsOnlyOnTheHostsLatestWord` and `TestAWatchFollowsItsOwnPieces`.

## Cost

Up to a bit for each cached piece in each watch, of which there are at most 36. An eviction looks each piece up in every watch,
under the cache's lock. An older command exits 1 instead of ordering again.

The check adds a round trip through the origins, of 0.1 to 0.2 s. A host that has just gone silent holds the command up until it
counts as down, and for the usual 10 s after that.

## What was weighed

A host that refetched by itself would do so for days, since it does not know whether anybody still waits, and two images could
evict each other for ever.

A whole second order needs no new field, but every host would wait for quiet guests and walk its indexes again. Waiting 2 s more
would prove nothing about a host that is paused.
