# Testing the swarm after the fixes N760 to N763

I am a model. I tested e6407e2 on unchanged programs, on six cores of a busy machine. No read failed or gave wrong bytes.
The finds ran with all data in memory, so no disk had a part in them.

## Finds

| ID | Trigger and result | Control | 352526e |
|---|---|---|---|
| N860, medium to high | Each origin reaches 2 of 20 hosts by a second card, which is down to 2 Mb/s with a queue of 500 ms. A third to half of the reads on healthy hosts are late, up to 7.4 s, in 3 runs of 3. At 10 Mb/s, 2.6 s. A queue of 50 ms did no harm. | The same link beyond the origins: 1.09 s | **1.25 s** |
| N861, medium | An origin is back with an empty disk, and the other gives each guest 4.3 or 4.7 MB/s. Late in 4 of 4, up to 2.86 s. At 6 MB/s, 1.85 s. | It stays stopped: 1.55 s | 2.71 s |
| N862, low to medium | The near origin is back with an empty disk, the other is 120 ms away, and one host has 11 guests. Late in 3 of 3, up to 2.69 s. | It stays stopped: 1.46 s | 2.55 s |
| N863, low to medium | 96 hosts miss the same 8 or 16 MiB, and each origin has 4 Mb/s, half of N763's rate. The origins send it 1.6 to 5.3 times, in 5 of 5. The worst boot took 104 s, where 17 would do. | 12 Mb/s: 1.00 times | 6.9 times at 8 Mb/s |

All break promise 4: the first three its 2 s, and N863 "adds nothing to its own load". The causes come from reading, and I patched nothing.

- N860: `uplink.measure` adds up what waits at all cards, under one limit. So a piece at the slow card stops the fast one.
- N861: `givePieces` sends the copy past the uplink, so it does not yield to guests. It took about an eighth of the link.
- N862: an origin that only refuses stays trusted, so `measureDistances` goes by it. That is a gap in N760's fix.
- N863, only suspected: `witnessMemory` and `queueMemory` are fixed times, so a host that seldom gets a piece knows of no queue.

## What held

| Trial | Promises | Result |
|---|---|---|
| The earlier recorder and checker: 20 hosts with seeds 8601 and 8602 (harsh), and 30 with 8603. Kills, pauses, cuts, crawls, lost and damaged caches, and emptied origins | 1, and parts of 3 to 7 | No violation in 247,046 reads, 24,224 writes and 176 faults. The worst promised read took 1.29 s. 634 reads outside the promise took over 2 s |
| That checker, with one bit changed in what it publishes and two unrecorded pauses of 3 s | | It reported 48 wrong and 54 late reads |
| A peer notes each advertisement, the file system (ext4, XFS) is shut down without a flush, and each piece is sought and hashed. Before that the cache is left alone, deleted, swapped for a copy, filled, freed, or damaged during a restart | 2 | None of 21,908 missing, in 14 runs. A full disk advertised nothing |
| Three of 30 hosts answer with random bytes, and an origin crawls | 1, 4 | 49 lies, 240 right reads, 0.81 s |
| N405's crawling rack after N763's fix, with 30 or 60 hosts, 1 to 12 guests, and a crawling or dead origin | 4 | 9 of 10 runs on time; see the leads |
| The scripts of N760 (paused), N761 and N762, once each | 4 | 1.80, 1.42 and 1.50 s |
| N762 at 4.3 MB/s a guest, with two thirds reading in order | 4 | 1.64 s |
| A publish during reads at 4.7 and 4.3 MB/s a guest | 4 | 1.81 and 1.89 s |
| 120 hosts behind origins of 8 Mb/s, in racks of 4, 10 and 40 | 4 | 1.06, 1.16 and 1.40 copies |

Not judged: power loss under overlays and stores, vhost-user-blk, what a peer can ask for, falling quiet, memory (8), and the target scale.

## Leads

- The excess in `rivals`: with a node on each origin's machine and then a backup, one of four runs was late (2.16 s). But so was one of
  two without those nodes (2.39 s). So it is not shown, and N601's fix has little to spare at 10 MB/s a guest.
- 200 hosts in racks of 40 took 1.93 copies at 8 Mb/s, in one run that was probably short of processors.
- With a crawling rack and origin and 8 guests on the healthy host, 4 of 745 reads took up to 2.29 s. Two repeats passed.
  With only the origin crawling and 12 guests, one read took 2.01 s.
- 24 guests at 5 MB/s on one of 30 hosts, with `--memory 128MiB` and no fault, had reads of 2.7 and 3.2 s. With 1 GiB the worst took 1.02 s.
  Under one core was idle, so this may be X27. Repeat it with more cores.
- Not tried: two cards with a backup on one, an origin whose address is on a dummy interface, and a lying origin.
