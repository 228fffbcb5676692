# N1575: a resumed download joins two versions

## Who found it

A model that tested publishing.

## How it showed

Two mirrors had two releases of one size, and each reply broke off at the same byte. Both readings got the same mixture.

## Cause

A resumed reply was compared only by its length.

## Fix

Without a checksum, a reply is joined only if it has the ETag, or else the date, of the bytes so far. Otherwise the file is read from its start, and those bytes are compared. Mirrors that give different bytes one ETag and one length, and also break twice at the same places, still need a checksum.

## Cost

A server with no ETag or date sends the start again after each break. If it also limits each reply, the download needs a checksum.

## Tried or weighed, and dropped

Refusing at once would fail mirrors that derive their ETags from their own times. Asking for the range again before each new start kept in step with two alternating mirrors, and took over 100 s to give up.

## Test

`TestTwoMirrorsPartsAreJoinedOnlyIfTheyAreOfOneFile` and `test/known/fixed/n1575-*.sh`.
