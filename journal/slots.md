# Slots: weighted shares that move little

## The problem

Each row cut a key line into equal ranges, in order of address. That kept links few, since a range overlaps only one or two in another row.
But one host that joined a rack of 20 shifted every boundary, and 34% of the image had to be placed anew, where 4.8% would do. Going from
48 hosts to 49 split the row and moved 171%. Weights would have shifted the boundaries in the same way.

## The conflict

If shares stay equal and little moves, a newcomer must take a little from everybody. So shares are scattered, and in two rows they are
scattered differently. With a root row chosen for each key, every host would then need a link to every other. This rules out plain
rendezvous hashing and rings. Jump hashing aligns rows of one size, but the 21st host of a row overlaps all 20 of every other, and it
needs seat numbers that a roster of soft state does not have. These were rejected on paper.

The way out is to choose the root for each *slot*, not for each key. A host then has one link upward for each of its slots, whatever the farm's size.

## Dealing the slots

Hosts draw slots in turn from fixed sequences, until each has its quota. The table has the slots that one join or leave moves, over the least
possible, as the mean and the worst of 100 racks, and then the largest share over the mean. All are computed from the grid.

| Quota | 20 hosts | 48 hosts | 63 hosts |
|---|---|---|---|
| None, which is like rendezvous hashing | 1.00, 1.25; 1.19 | 0.99, 1.39; 1.36 | 1.00, 1.44; 1.43 |
| The exact share, rounded up | 1.43, 1.62; 1.02 | 2.53, 3.06; 1.03 | 3.78, 4.44; 1.05 |
| A sixteenth more | 1.15, 1.37; 1.07 | 1.32, 1.82; 1.08 | 2.50, 3.25; 1.11 |
| Two slots more, each host rounding in its own way | 1.21, 1.42; 1.05 | 1.40, 1.96; 1.12 | 1.44, 2.19; 1.17 |
| **Three slots more, likewise (chosen)** | **1.15, 1.42; 1.07** | **1.23, 1.58; 1.17** | **1.23, 1.81; 1.23** |

The jump in the third row was a surprise. With one rule for rounding, every host's quota falls by one at the same join.

Roots have quotas too. At 1,000 hosts there is about one slot for each, and being its root adds 5% to what a host sends, so chance alone would give some a quarter more.

## How many slots

The most links that any host has, and the most copies of a boot that any host sends:

| Hosts, in racks of | Equal ranges: links | 512 slots | **1,024 slots (chosen)** |
|---|---|---|---|
| 100, 10 | 18 | 54; 1.09 | 75; 1.04 |
| 256, 4 | 66 | 116; 1.14 | 184; 1.07 |
| 400, 20 | 38 | 48; 1.15 | 72; 1.09 |
| 1,000, 20 | 68 | 48; 1.27 | 74; 1.12 |
| 10,000, 20 | 110 | 48; 1.30 | 74; 1.16 |

A storm on 1 Gb/s waits for the busiest uplink, and a link costs only memory and a handshake, so the finer deal won. Two tests of the
simulator had limits on links that rested on equal ranges, and got the new numbers. Alternate roots are no longer linked in advance.

A route is now a few lookups in tables, where it took a logarithm for each pod. One change to a roster of 10,000 takes 3.0 ms, against 1.0.

## What is not solved

- **A split places one more copy.** A rack that grows from 64 hosts to 65 becomes two rows, and moves about 102% of the image. Two rows need 100%
  more than one, but the newcomer's own share is only 3%. Splitting a growing fraction of the slots would spread that copy over the joins from 32 to 64
  hosts, at an estimated 7 to 8% each. That is the same bytes in all, and rows would overlap, so it was not built then. It [was later, and lost](uneven-targets.md#a-join-that-splits-a-row). Instead the limit rose from 48 to 64, above
  most real racks, and a large rack splits one row at a time. A small rack that reaches four hosts likewise gets its own copy.
- **Most roots now ask both origins.** With ranges, most asked one, which helped [gathering](gathering.md). At 20 hosts no cost shows, and it was not measured on
  hundreds of machines. Choosing the origin by slot would restore part of that, but made a starved simulated farm take 1.11 copies from the origins, over its test's limit of 1.1.
