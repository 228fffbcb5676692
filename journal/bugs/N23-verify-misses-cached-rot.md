# N23: `verify` missed rot behind the page cache

## Who found it

A model tester, working on the origins part.

## How it showed

It said "0 damaged", and after a remount found the damage.

## Cause

It read through the page cache.

## Fix

It uses an inspection: see [X3](X3-publish-trusts-rotten-piece.md). The scrub also took a second copy for sound without reading it,
and reads it too.

## Test

`TestVerifySeesRotBehindThePageCache` and `TestAScrubReadsTheOtherCopyOfADamagedPiece`.

## Cost

A store that is in memory is read from its disk all the same.
