# N1147: an origin recorded a missed release before it had read the reused pieces

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

An origin with a slow disk missed a release that reused rotten pieces of a removed image. `images` showed 2/2, the other origin was lost,
and so was the release.

## Cause

The chore that finishes broken publishes recorded any named image whose pieces were present. It overtook [the copier's
reading](N930-copy-trusts-unread-pieces.md) whenever that took over 6 s.

## Fix

It reads the image from the device too, and stops if the publisher or the copier records it first.

## Test

`TestAnOriginReadsAnImageThatItRecordsByItself`.

## Cost

A publish that broke off after its bind is offered only after one reading of the image. An origin that catches up may read reused pieces twice.
