# N863: origins that are far too slow send pieces several times (open)

## Who found it

A model tester, working on the swarm. 352526e has it worse.

## How it shows

96 hosts miss the same 16 MiB, and each origin has 4 Mb/s. The origins send it 1.6 to 5.3 times, and the boot takes up to 104 s where 17
would do. `test/known/n863-*.sh` shows it with 8 MiB. At 8 Mb/s, the load of [N763](N763-large-farm-ignores-relays.md), about one round in nine does
the same. With those 8 Mb/s beyond the origins' cards, e6407e2 sent 2.0 to 2.5 copies in three runs, and 352526e 2.35 in one.

## Cause

In traces of that last case, most second requests came from hosts that put the origin's queue under 400 ms, where it was seconds. Pongs
pass that queue, and a relay's word is forgotten after 1.6 s, so a host that seldom gets a piece knows of none. Its copies make pieces
rarer still. Others came from hosts that took their own link to be full.

## State

Open. No fix was tried. A longer memory for relays' word would also put off the requests that go round a fault after the queue has gone.

## Since the reservation

The script gave 1.40 to 1.58 copies in four runs, against its limit of 1.5. Hedges are now rare there. What is left are roots that time out on an origin whose connection TCP has stalled,
while their idle link to the other answers quickly.

## Traced again

Still open. [Tracing the late reads](../late-reads.md) has the latest runs and the designs that were tried.

## Since the pacer counts what its card drops

The script gave 1.03 to 1.07 copies in three runs. Most of the cause was the one in [dropping-cards](../dropping-cards.md). It stays open until it has had ten runs.
