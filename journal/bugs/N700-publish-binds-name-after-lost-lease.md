# N700: a publish that had lost its lease bound a name to freed pieces

## Who found it

A model tester, who was given the latest fixes to origins and publishing to break.

## How it showed

A publisher stalled for 10 s before its last step, and `gc` freed the removed image whose pieces it reused. It then bound its name,
which no origin could complete.

## Cause

Binding trusted the lease, and was repeated on a new connection without one.

## Fix

An origin binds a new name only if it has every piece, and keeps `gc` away from that check on.

## Test

`TestNoNameIsBoundToPiecesThatGCHasFreed`.

## Cost

One more walk of the image's index for each publish.
