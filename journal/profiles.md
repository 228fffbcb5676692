# From boots to a plan

Figures are the modelled slowest boot in seconds. [steering.md](steering.md) describes the model and its cases, and names the commit
that holds every variant.

## Which boots to keep

800 boots arrive within seconds, each needing two syncs, and both origins should name the same plan so that a storm shares one.

The latest 32 would follow a changing workload, but every hand-in would be written, and two origins would disagree whenever their
arrivals did. The 32 whose IDs hash lowest are the same in any order, and origins that copy from each other converge. Of 800 boots
about 32 × (1 + ln(800/32)) = 135 are expected to reach the disk; the rest are turned away from memory. Only this one was built. Its cost is that the
sample does not age, which matters little while each release is a new image. Eight boots already cover 99.9% of the next one's bytes
in the real traces; 32 leave room for suites that few guests run.

A boot holds offsets, not names: about 2 bytes a piece instead of 32. The origin has the index to turn them into names.

## When to compile

A compilation from 32 inherited boots takes 0.2 s (`BenchmarkCompile`), and each new plan is half a megabyte more for the origins to
send. Yet a farm that trains with three boots starts its storm under a second later. So a plan takes in boots after a pause of
100 ms, unasked and for descendants too, until it rests on a full sample; from then on it changes at most once a minute. Since
[plan-costs.md](plan-costs.md), only releases are compiled unasked.

## One order from many

Sorting by mean place would shuffle together programs that run at different times in different boots. Instead the order is grown
greedily: each piece placed votes for its next 16 in every boot, votes fade, and the best candidate goes next. Votes are divided by
the larger of the two pieces' counts, so that rare runs stay apart from hot ones. The constants hardly matter:

| Votes reach | same | same2 | many | next |
|---|---|---|---|---|
| 4 pieces | 5.79 | 6.51 | 6.14 | 5.70 |
| **16** | **5.76** | **6.43** | **6.07** | **5.69** |
| 64 | 5.77 | 6.43 | 6.02 | 5.67 |

## Inheriting

The parent's hot pieces, with each run of changed pieces that touches one, cover 98% of a rebuilt image's reads. That says which
pieces, but not when: a recompiled program is one long changed run, read in an order of its own.

So boots are translated, not plans. A run of pieces that vanished is matched with the changed run beside the same unchanged
neighbour, and a read at some fraction of the old run becomes a read at that fraction of the new one. The translated boots then go
through the same compiler as real ones, so mixing in an image's first boots, or skipping generations, needs no other code.

| Translation | next | MB a host |
|---|---|---|
| Vanished runs matched; no changed neighbours | 5.76 | 385 |
| Vanished runs matched; 4 changed neighbours on each side | 5.69 | 389 |
| Vanished runs matched; 1,000 changed neighbours | 5.51 | 405 |
| 4 changed neighbours alone | 6.31 | 392 |
| **Vanished runs matched; 256 changed neighbours** (the final code) | **5.56** | **400** |

The guess was that matching would make neighbours unnecessary, and with an earlier cut of the images it did (5.61 with none, 5.64
with 4). It does not hold on the real cut. The limit of 256 keeps a new gigabyte file beside a hot piece from becoming hot. All of this
rests on one pair of releases and two boots, so differences of 0.1 s mean little.
