# N1520: `gc` frees the base of a running publish

## Who found it

A model tester of publishing.

## How it showed

`gc --keep-last` ran while `publish --base rc1 --early` was cutting. The new name became bootable without the pieces of rc1, guests got EIO,
and no repeat could finish it.

## Cause

A lease keeps only the pieces that the publisher has asked about, and a publish asks about none of its base's.

## Fix

The publish takes [a hold](../roots-of-gc.md) on its base before it reads any of it, so `gc` spares both the name and the data. That also
goes for a base that it finds through its notes. If that one has just been removed, it reads the whole input. `publish --store` notes the
base in its keep file at the same point.

## Cost

Two round trips for a publish that has a base, one of them after its result. The second waits up to 1 s for an origin that hangs.

## Tried

Adding the base to the lease was weighed. It keeps the pieces, but not the name, which a repeat needs, and exports have no lease.

## Test

`TestRetentionSparesTheBaseOfARunningPublish`, the scene `base` of `TestGCTakesOnlyWhatNothingNeeds`, and `test/known/fixed/n1520-*.sh`.
