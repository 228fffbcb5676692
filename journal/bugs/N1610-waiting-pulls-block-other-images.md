# N1610: reads that wait for a publisher block other images' reads

## Who found it

A model tester of the core.

## How it showed

Guests booted an image that `publish --early` was uploading at 10 Mb/s. A guest of another image, which both origins held, waited over 30 s.

## Cause

A piece that an origin must read from its disk is parked, and a link may have 32 of those. A piece that the disk lacked stayed parked while it was pulled from the publisher.
With 32 such pulls, the link sent nothing of any image. A pulled prefetch also kept its part of the window that all links share, and each pull kept a buffer. A cancellation did not reach a parked piece.

## Fix

A piece that the store lacks leaves the queue, and gives back its place, its part of the window and its buffer. It is queued anew when it has come (`swarm/link/pulls.go`).
A promotion or a cancellation reaches it from the moment that it goes to the disk. As before, only 16 of a link's prefetched pieces are with the publisher at once, but the others now wait outside the queue too.
A larger limit on parked pieces was rejected, since more guests would reach it.

The other bounds between a guest and an origin's disk were read for the same mistake:

| Bound | Can a waiting read hold what another image needs? |
|---|---|
| Request buffers | No. Each disk has 4 MiB of its own, and no request waits for the shared part. |
| Turns to read and decode | No. They are not held during a fetch. |
| A host's window | Each guest has an equal share and a reservation. Slow pulls do shrink the window, as a full link would, which costs the times below. |
| Requests that wait at a relay, 4,096 for each host; pulls, 8,192 for each link | No. The excess is refused at once, and a piece that is held is served without counting. |
| An origin's turns at the disk | No. A pull never held one. |

The worst 16 reads of the safe image, beside eight guests of the early one, in one run each on 3 cores:

| Round trip to the origins | 0 | 8 ms | 30 ms | 60 ms |
|---|---|---|---|---|
| Seconds | 0.05 | 0.21 | 0.23 | 0.88 |

With the publisher paused they took 0.06 s, and 0.12 s at 30 ms.

## Cost

A map entry for each piece that goes to an origin's disk. A pulled prefetch waits for the window twice.

## Test

`TestPiecesThatWaitForAPublisherHoldUpNoOther`, `TestAWaitingPullCanBePromotedAndCancelled` and `test/known/fixed/n1610-*.sh`.
