# N105: small pieces were charged less than they took

## Who found it

A model tester, working on the review part.

## How it showed

One guest on pieces of a few dozen bytes took 216 MiB under `--memory 128M`. It now takes 104.

## Cause

Each piece lay in a link's buffer of at least 8 KiB, and the cache charged its length.

## Fix

The cache charges the capacity. It copies a piece that fills under half of its buffer, or 8 KiB apiece would make it drop them early.

## Test

`TestSmallPiecesAreChargedTheMemoryThatTheyTake`.

## Cost

One copy of each piece under 4 KiB. The write buffer holds somewhat fewer ordinary pieces.
