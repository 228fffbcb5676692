# X24: a stalled publish starves `gc` (half fixed)

## Who found it

The project's own documents admitted it.

## How it showed

`gc` waits while any publish runs, and exits 75 after 10 minutes. `warm --farm --wait` had no time limit.

## Cause

A publish holds the store's lease until it ends. Busy guests, a piece that nobody has, or a host that keeps restarting left a host's
warming pending for good.

## Fix

A pending host reports how many batches it has fetched, and `warm --farm --wait` exits 75 once no host has passed its own best for 10
minutes. The hosts go on, so a repeat continues.

**`gc`'s wait is open.** It has an end, names the publish that it waits for, and loses nothing.

## Test

`TestAWaitForWarmingEndsOnceNoHostGetsFurther`. `x24-stalled-publish-starves-gc.sh` shows what is open.

## Cost

The command gives up on hosts that fetch under about 25 KB/s, and after 10 minutes in any case on those of 352526e, which report no
progress.

## Tried or weighed, and dropped

None of these was built.

| Design | Why not |
|---|---|
| `gc` ends a lease that has been idle | It fails a publish whose pipe is merely slow, and a pipe cannot be repeated. |
| `gc` runs beside publishes, and spares each pack that one was told of | A next release reuses pieces in nearly every pack. So `gc` would exit 0 having freed little, where it now waits and frees all. |
| The same, piece by piece | It takes 8 MB for each publish of 30 GB since the oldest lease began, with no bound while that one stalls. |
| Warming goes on beside busy guests | It would risk promise 4. |
