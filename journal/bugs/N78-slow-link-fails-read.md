# N78: a link with 2 s of queue failed a read

## Who found it

A model tester, working on the core part.

## How it showed

The node hung up on a live origin, never connected again, and gave EIO.

## Cause

Every dial ended after 1.5 s, and a connection needed 2.

## Fix

A dial that the scheduler has given up on goes on for up to 5 s, and the next dial takes its connection. The greeting may take 12
s instead of 5. So a link works with up to 5 s of queue.

## Test

`TestAnOriginIsReachedOverALinkWithALongQueue`. It fails when dials do not share late connections.

## Cost

Up to three sockets, not one, for a neighbour that does not answer.

## What was tried or weighed

A time to dial that grows would leave the kernel's own back-off in charge, which waits several seconds between tries. A read just
after a cut has healed would then be late.
