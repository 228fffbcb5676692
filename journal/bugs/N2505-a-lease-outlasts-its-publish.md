# N2505: an origin's tests fail by chance while a finished publish still has its lease

## Who found it

A model, running the origin's tests with random delays of up to 0.3 s planted before locks.

## How it showed

In `TestNoNameIsBoundToPiecesThatGCHasFreed`, `gc` freed nothing, and so the second publish succeeded.

## Cause

A publisher ends its leases by hanging up, and waits for no answer. Until the origin has heard, a lease keeps the image's pieces from `gc`, and vouches
that they have been read. The tests took the lease for gone as soon as the publish had returned. The product was right: the next `gc` frees the pieces.

## Fix

The rig's publish waits until the leases that it opened have ended.

## Test

With 0.7 s planted between the hanging up and the end of each lease, seven tests of `internal/origin` failed before, and none does now.
Those tests in `test/e2e` and `internal/origin/commands` that are named for `gc` or removal passed with that delay as they are.

## Cost

None.
