# N1665: placing a large image takes a node over its memory

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

Placing an image of 1.5 million pieces took 203 MiB under `--memory 128MiB`.

## Cause

A pass remembered every piece of each image, and listed a share however many pieces it had.

## Fix

A pass counts room in pieces as well as bytes, from what the cache has the memory to list, and remembers only pieces that have room. The peak was then
103 MiB.

## Cost

A share of over seven eighths of the pieces that the cache can list has no room, and the error names `--memory`.

## Test

`TestAShareOfMorePiecesThanTheCacheCanListHasNoRoom` and `test/known/fixed/n1665-*.sh`.
