# N1200: a suspended origin counted its sleep as a watch on the other

## Who found it

A model tester, from the code. 352526e keeps no watch, and frees the image in any case.

## How it showed

One origin's machine is suspended, or is a paused VM. The other serves a new host, and loses its disk. The first wakes, finds that port
closed, and takes the loss for one that it has watched. So no row stands for unknown hosts, and `gc` may free that host's image.
It was shown on two replicas with clocks of their own, and not on a suspended machine.

## Cause

The watch went by the origin's own clock.

## Fix

Each reply has its sender's time. The watch counts only if the replacement's time is
within 5 s of what the lost origin's clock would show at the watch's end. For a `forget` it [never counts](N1441-forget-on-paused-origin-frees-image.md).

## Test

`TestAnOriginWhoseClockStoodStillHasNotWatched`.

## Cost

An optional field in a message. Clocks that differ by over 5 s cost one needless `forget` after a loss. A clock that is behind by just
the length of the sleep still hides it.

## Tried or weighed, and dropped

`CLOCK_BOOTTIME` and the origin's own date cover a suspension, but both stand still in a paused VM.
