# N2485: an upgraded host calls a restored image removed

## Who found it

[A model tester](../testing/operator-last-fixes.md), trying [N2300's fix](N2300-restored-image-is-called-removed.md) in a farm of mixed releases.

## How it showed

A host ran 0.5.0 while the farm was restored and the loss accepted. After its upgrade it still refused, with exit 1, each image whose removal had been lost.

## Cause

The host put its removals in doubt only at the moment when its receipt told of a new accepted loss. 0.5.0 had saved that receipt, and done nothing more.

## Fix

The ledger saves which accepted loss it has allowed for, and compares that with its receipt at each start too.

## Test

`test/known/fixed/n2485-*.sh`, which fails without the fix.

## Cost

One field in `host.json`. In a farm that has ever accepted a loss, an upgraded host asks the origins once about each name that it knew as removed.

## Tried and dropped

Nothing else was built.
