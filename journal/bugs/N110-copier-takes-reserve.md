# N110: a copy from a peer took `gc`'s room

## Who found it

A model tester, working on the origins part.

## How it showed

`gc` gave up the reserve to rewrite a pack, and a copy filled the room. Every later `gc` failed.

## Cause

A copy did not take the lock that publishes take.

## Fix

Each batch of a copy takes it.

## Test

`TestACopyWaitsForGC`.

## Cost

`gc` waits for copies as it does for publishes, so it may exit 75 while an empty origin is being filled.
