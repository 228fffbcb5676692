# N34: `gc` dropped a sound piece whose row had a bad bit

## Who found it

A model tester, working on the origins part.

## How it showed

Guests read the piece and `verify` passed. After a `gc` rewrote its pack, the live image was damaged for good.

## Cause

Readers find a piece by the first 16 bytes of its name. The rewrite compared all 32, and skipped what did not match.

## Fix

The rewrite goes by the table in memory, as readers do. If a needed piece reads wrong it stops, and the pack stays.

## Test

`TestCollectKeepsAPieceWhoseRowHasABadBit` and `TestCollectKeepsAPackWhoseNeededPieceReadsWrong`.

## Cost

Nothing.
