# X30: reads are late far from the origins (open)

## Who found it

It was already known.

## How it showed

One host, whose guest keeps 16 reads of 256 KiB in flight, reaches its origin through a proxy that delays. One run each:

| Round trip | Worst read before, s | With a wider room, s |
|---|---|---|
| 300 ms | 1.53 | 1.21 |
| 600 ms | 2.99, with 9 of 110 late | 1.82 |

## Cause

A host kept at most 2 MiB in flight, and such a guest asks for 5 MB. Distance also counted as a queue, which shrank that room, and as
lag, so that an origin 400 ms away was always suspect.

## Fix

`sched/distance.go` measures each hop of a route by the nearest peer there. Each guest gets room for two trips along the route at 5 MB/s,
and patience and the deadline allow for the distance. The worst simulated reads, with eight hosts or with eleven guests on one:

| Case | Before, s | Now, s |
|---|---|---|
| Origins 600 ms away | 5.4 | 1.4 |
| Origins 300 ms away, eleven guests | 3.1 | 1.1 |
| Origins 600 ms away, eleven guests | 5.5 | 1.6 |
| All machines 100 ms apart | 4.3 | 0.8 |
| All machines 200 ms apart | 4.3 | 1.1 |

## State

Open from about 650 ms, where no scheduler can help. A first read needs two index pages and then its pieces, and each is named by the one
before. `test/known/x30-*.sh` takes 1.87 s at a round trip of 600 ms and 3.01 s at 1 s, which is those three trips.

The two waits for a mute holder did not show. Twenty hosts had both origins 200 ms away. One read 16 places of a new image, and was then
paused or slowed to 2 Mb/s, with one more host. Six others then made the same first reads. In six rounds none of 576 was late, and the worst
took 1.31 s. A holder that answers pings and sends nothing at all was not tried on real processes.

A fault adds a ping's trip and the second request's to the 400 ms deadline, so a distant farm has little to spare for one.
TCP's back-off just after a host's own link was slow was not measured.

## Tests

The scenarios in `distance`, and `TestReadsMeetTheirDeadlineInAScatteredFarm` in the simulator.

## Cost

Up to 8 MiB in flight for each distant guest, and one ping when a link to a neighbour comes up.
