# N1630: a rack whose fast hosts are down is called warm

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

`warm --farm --wait` exited 0 while the rack had a tenth of the image.

## Cause

A host stood in for absent ones only by way of its own slots, and a slow host has none.

## Fix

If every slot of a row belongs to an absent host, the slots are dealt again among the rack's present hosts, for placement only. [N1702](N1702-small-racks-share-one-copy.md) uses the same deal.
Leaving absent hosts out of the row's pace was rejected, since each restart would then move everyone's routes.

## Cost

The slow hosts fetch the whole image, so the command takes as long as that does, or fails if it does not fit.

## Test

`TestASlowHostStandsInForItsWholeRack` and `test/known/fixed/n1630-*.sh`.
