# X24: a stalled publish starved `gc`

## Who found it

The project's own documents admitted it.

## How it showed

`gc` waited while any publish ran, and exited 75 after 10 minutes. `warm --farm --wait` had no time limit.

## Cause

A publish held the store's lock until it ended. Busy guests, a piece that nobody has, or a host that keeps restarting left a host's
warming pending for good.

## Fix

An upload's requests name its lease, which notes each piece that it finds or offers, and the digest of a commit that is being proved.
`gc` spares those and frees the rest. No lease answers during a collection, so no answer is out of date. A publisher of 352526e names no
lease, and holds the lock as before.

A pending host reports how many batches it has fetched, and `warm --farm --wait` exits 75 once no host has passed its own best for 10
minutes. The hosts go on, so a repeat continues.

The origin cannot see the pieces of a `publish --store`, so that still pins the store, but now yields. `gc` shows that it is waiting by a second lock. The publisher looks at that ten times
a second, writes the pieces that it relies on to a keep file, and drops its pin until `gc` is done. With no `gc` it writes nothing. A publisher that is suspended cannot yield, so `gc` still
waits for that one, says so, and exits 75 after 10 minutes.

## Test

`TestAStalledPublishHoldsUpNothing`, `TestGCSaysWhichPublishItWaitsFor`, the other tests in both `lease_test.go`, and `TestAWaitForWarmingEndsOnceNoHostGetsFurther`.
For `--store`, `TestGCPassesAStalledPublisherOfAnotherProcessAndSparesItsPieces` and `fixed/x24-stalled-publish-starves-gc.sh`.

## Cost

An origin keeps about 30 bytes for each piece of a publish until that ends. A publish under way pauses while `gc` runs, and fails if
`gc` has to spend the reserve of a full disk. Pieces that were spared for a publish which then fails stay until a later `gc`.

`warm` gives up on hosts that fetch under about 25 KB/s, and after 10 minutes in any case on those of 352526e, which report no progress.

## Tried or weighed, and dropped

| Design | Why not |
|---|---|
| `gc` ends a lease that has been idle | It fails a publish whose pipe is merely slow, and a pipe cannot be repeated. |
| `gc` spares each pack that a publish was told of | A next release reuses pieces in nearly every pack, so it would free little. |
| One set of pieces for all publishes | It has no bound while one stalls. |
| `publish --store` always lists its pieces in a file, and drops the lock | An older origin would not read the file, and would free them. Such an origin never asks a publisher to yield. |
| `publish --store` drops its pin only while it is idle | Busy publishes that overlap would still leave `gc` no gap. |
| Warming goes on beside busy guests | It would risk promise 4. |
