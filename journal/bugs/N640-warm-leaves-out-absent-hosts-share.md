# N640: a warming left out the share of a host that was down or draining

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

One host of five died during `warm --farm --wait`, was dead before it, or was draining. The command exited 0, and with no origin a
fifth of the reads failed.

## Cause

Such a host keeps its part of the grid for five minutes, or while it has a VM. So no share grew, and the alternates that guests ask had
placed nothing.

## Fix

With each order, and with [its check](N346-cache-deleted-during-warm.md), a host notes who is away. Its share then includes every key
for which it is the first delegate that is not away, until those hosts return. The sequence of delegates goes on beyond a route's four,
so every key has a holder.

## Test

`TestWarmingPlacesTheShareOfAHostThatIsAway` and `TestTheSharesOfThoseThatAreUpCoverEveryKeyOnceAndFollowTheRoutes`.

## Cost

The rack fetches the absent hosts' shares of its four placed images. A warming now exits 75 if the larger shares do not fit a quarter of
the caches. Older hosts stand in for nobody.

## What was weighed

Standing in for every host that is down, with no order, is simpler. But an origin's stall makes all hosts seem down, and each would
then begin to fetch whole images. Waiting for the host's five minutes would not help beside one that is draining.
