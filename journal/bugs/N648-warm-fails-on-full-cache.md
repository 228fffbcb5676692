# N648: a warming failed once the caches were full of earlier releases

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

With no fault, two or three of six releases exited 1: the cache did not keep what it fetched, or had lost part of the image.

## Cause

The cache values a share at eight times a piece that guests use, and that fades only as the cache turns over. So the shares of old
releases outranked the new hot set, which evicted itself, or went as the rest of the image came.

## Fix

From the moment that a warming has placed its share until the host has fetched the rest of the image, the cache evicts segments with
any of the hot set or that share last. That ends after ten minutes, or when the placer starts on something else.

## Test

`TestAHotSetStaysInACacheThatIsFullOfOldShares` and `TestSparedPiecesOutlastThoseOfMoreWorthUntilTheyAreReleased`.

## Cost

One more watch for that time, and each eviction counts the spared pieces of every segment. Other images leave the cache sooner. Where
nearly every segment has a spared piece, the rest of the image may not find room.

## What was weighed

Giving the hot set a share's worth would not help the pieces that are already in other segments, which are evicted whole.
