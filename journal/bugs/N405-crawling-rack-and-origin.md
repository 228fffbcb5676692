# N405: a crawling rack and origin make reads late

## Who found it

A model tester, working on the core. 352526e has it too.

## How it shows

Three hosts of a rack of four, in a farm of 30, and one origin crawl at 2 Mb/s. In five of nine runs of `test/known/n405-*.sh`,
reads on the rack's healthy host took 3 to 4.5 s. On 352526e they took 6.5 s.

## Cause

A crawling relay answers pings and says that it waits for its source, so it was never suspected. In a trace, the three sent 9 pieces and
an origin 989, mostly at the deadline. Those waits counted as queues, and shrank the guest's room to its least. And `hearsay` allowed for
a tenth of the row failing, where the promise allows for a tenth of the farm.

## Fix

`judgeRace` suspects a peer that second requests have outrun four times more than it has sent pieces, for at least 1.6 s. A room goes
by the wait of the request that brought the piece. The tester's script then had no late read
in five runs, and a worst of 1.46 to 1.74 s. Just before, three runs of four had late reads, of up to 5.45 s.

## Tests

`TestReadsMeetTheirDeadlineInACrawlingRack` in the simulator (2.7 s without the fix), and the scenarios `outrun-relay`, `outrun-relay-rests`,
`relay-loses-only-some` and `failure-is-no-queue`.

## Cost

A sound relay whose source has failed may be passed over too, and its pieces may then enter the rack twice.

## What was tried

With the usual first probation of 200 ms the relays were trusted again at once, and the worst read took 1.9 to 2.0 s.

Having `hearsay` allow for a tenth of the farm was part of this fix, and of those five runs. It caused
[N763](N763-large-farm-ignores-relays.md) and was undone.
