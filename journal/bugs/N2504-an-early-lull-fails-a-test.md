# N2504: two tests of boots fail by chance if their reader pauses

## Who found it

A model, running the node's tests with random delays of up to 2.5 s planted before locks.

## How it showed

`TestACopyThatStallsHandsInNoProfile` found a profile. `TestABootIsTimedAcrossARestart` found another boot time after its second restart.

## Cause

In both, a second without reads is a lull, and neither expected one in the middle of its reads. [N2430](N2430-paused-copy-counts-as-boot.md) shows that a crowded machine can make one.
The first test's node handed in a few pieces, which cannot yet be told from a boot. The second test took the earlier lull's time for the last. The product was right.

## Fix

The first holds its node at the log line of a lull, until enough has been read. The second waits until the lull after its last read has been saved. Both assert the same.

## Test

With a pause planted in their reads, both failed before and pass now. The first still fails if a copy that has stalled is handed in.

## Cost

None.

## Tried and dropped

Allowing a short profile would have made the first test looser.
