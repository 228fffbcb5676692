# N1142: a restore hid a forgotten host that had returned

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

A host was forgotten, and the only origin was backed up. The host came back, kept a disk and went off. The backup was copied back in place,
and `gc` freed that disk's image.

## Cause

`starts.json` was written anew only when the number of rows changed, and such a host has a row already.

## Fix

It is written whenever the set of hosts that are not forgotten changes.

## Test

`TestAListOfHostsFromBeforeAHostsReturnIsNoticed`.

## Cost

One small write at each `forget`.
