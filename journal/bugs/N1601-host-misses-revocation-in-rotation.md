# N1601: a host misses a revocation during a rotation

## Who found it

A model tester, of the keys.

## How it showed

A host that got step 1 of a rotation late never learned the new farm's revocation, however often `revoke` was repeated.

## Cause

It had passed over the revocation of a farm that it did not trust. It never compares the same two sums twice in one check-in, and its new
key changed neither.

## Fix

A host checks in anew when the farms that it trusts change. An origin had a like fault: it announced its sum only on learning a revocation,
and now does so after a new key too.

## Cost

A host reconnects once at each step of a rotation, within a second.

## Test

`test/system/keys/host-learns-revocation-in-rotation.sh`.
