# N725: a full cache evicted what it held in an absent host's place

## Who found it

A model tester, who was given the fixes to the commands on a host to break. It came with
[N640](N640-warm-leaves-out-absent-hosts-share.md).

## How it showed

With caches full of old releases and one host of six down, six of eight warmings exited 1: the cache did not keep what it fetched.

## Cause

Only a first delegate gave a piece the worth of a share, so old shares outranked the new pieces.

## Fix

Every piece of the share that a host places has that worth. Two orders for one image also no longer end each other's
[sparing](N648-warm-fails-on-full-cache.md).

## Test

`TestWhatAHostHoldsInAnothersPlaceOutlastsOldShares`.

## Cost

While a host stands in for another, a hash for each piece that it receives.
