# X24: a stalled publish starved `gc` (open for `--store`)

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

**`gc` still waits for `publish --store`,** whose pieces the origin cannot see. That wait has an end, and loses nothing.

## Test

`TestAStalledPublishHoldsUpNothing`, `TestGCSaysWhichPublishItWaitsFor`, the other tests in both `lease_test.go`, and `TestAWaitForWarmingEndsOnceNoHostGetsFurther`.
`x24-stalled-publish-starves-gc.sh` shows what is open.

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
| `publish --store` lists its pieces in a file, and drops the lock | An origin of 352526e would not read the file, and would free them. |
| Warming goes on beside busy guests | It would risk promise 4. |
