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

The origin cannot see the pieces of a `publish --store`. So after each search, that publisher appends what it has found to a keep file, which `gc` spares. It then waits for any `gc` that
has already begun, and checks that the packs which it searched still exist. If one has gone, it searches again. It pins the store only to read the packs' tables and to bind its name, and for an instant to see whether `gc` runs.
Only a publisher that is suspended just then makes `gc` wait, which says so, and exits 75 after 10 minutes.

## Test

`TestAStalledPublishHoldsUpNothing`, `TestGCSaysWhichPublishItWaitsFor`, the other tests in both `lease_test.go`, and `TestAWaitForWarmingEndsOnceNoHostGetsFurther`.
For `--store`, `TestGCPassesAStalledPublisherOfAnotherProcessAndSparesItsPieces`, `TestAPublisherOfAnotherProcessReliesOnNothingThatGCHasFreed` and `fixed/x24-stalled-publish-starves-gc.sh`.
In a trial beside 334 collections, 103 publishes were each sent a stop at a random moment while the image whose pieces they reused was removed. All succeeded, with the right bytes.

## Cost

An origin keeps about 30 bytes for each piece of a publish until that ends. A publish under way pauses while `gc` runs, and fails if
`gc` has to spend the reserve of a full disk. Pieces that were spared for a publish which then fails stay until a later `gc`.

The keep file costs no time that shows. A `publish --store` of 1 GiB, of which 1,000 MiB were stored already, took 0.45 to 0.56 s with it and 0.42 to 0.63 s without, in five alternating runs on 8 cores and a tmpfs.
A suspended publisher may hold deleted packs open, which is [X151](X151-space-comes-back-late.md).

`warm` gives up on hosts that fetch under about 25 KB/s, and after 10 minutes in any case on those of 352526e, which report no progress.

## Tried or weighed, and dropped

| Design | Why not |
|---|---|
| `gc` ends a lease that has been idle | It fails a publish whose pipe is merely slow, and a pipe cannot be repeated. |
| `gc` spares each pack that a publish was told of | A next release reuses pieces in nearly every pack, so it would free little. |
| One set of pieces for all publishes | It has no bound while one stalls. |
| `publish --store` pins the store, and yields when `gc` asks by a second lock | It was built first, since it writes nothing without a `gc`, and 0.4.0's `gc` reads no keep file. But a suspended publisher cannot yield. Beside that older `gc`, a publish can now fail when it binds, and must then be repeated. |
| `publish --store` drops its pin only while it is idle | Busy publishes that overlap would still leave `gc` no gap. |
| Warming goes on beside busy guests | It would risk promise 4. |
