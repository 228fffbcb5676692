# Empty hosts in a warm farm

## The problem

A host that joins a warm farm, or comes back without its cache, was at once the delegate for pieces that it did not have. Its own guests fill its downlink, so
its rack's reads of those pieces queued there. Where it was the root, it also fetched from the origins what every other rack held.

## Designs

`lab simulate --image gen:4GiB --hosts 60 --warm`. Without empty hosts, the slowest boot takes 4.87 s. Pairs are the slowest of the warm hosts, and of the empty ones.

| | `--empty 10%` | `--late 0s:10%` |
|---|---|---|
| An empty root asks the next root first | 5.75, 6.47 | 5.88, 6.43 |
| And an empty delegate sends a guest that waits for an unplanned piece on to its own source (commit ba47ad3) | 5.63, 6.41 | |
| **The first row, and empty hosts have no slots (chosen)** | **5.05, 6.05** | **4.91, 6.20** |

The shortcut also took the farm without empty hosts to 4.98 s. It left read-ahead and new pieces on the full link.

With real processes on 8 cores, 20 hosts at 500 Mb/s that hold only their shares, and two of them emptied, the others took 1.48 s before and 1.11 after, and their 99th percentile
of reads fell from 24 ms to 4.5. With none emptied they took 1.26. These are single runs.

## When a host stops being empty

Not in a storm, since shares would move at the worst time, and not at its first pieces, since those are mostly the upload that precedes a storm. So it is when its first storm ends, or after
30 s with pieces. In a new farm all hosts are empty and have equal shares. If they became stocked one after another, the last quarter would lose their slots for a moment. The
state `filling` lies between the two for five seconds to prevent that.

## The next root

Where more than a quarter of a rack is empty, as in a new rack, its hosts keep their slots, and are roots like any others. So a root asks the next root before an origin, while that
brings pieces, and otherwise about once in 32 fetches. By itself, with 80 simulated hosts, half of them 30 ms away and a tenth empty, this cut what the origins sent from 232 MB to 116,
against 91 with no empty host. The far site went from 3.35 s to 2.96. A cold storm in that farm went from 3.44 s to 3.55 at the near site, and stayed at 8.6 at the far one.

A site of one row has no next root. There, an empty host finds holders only by their advertisements, which begin with their newest 32,768 pieces, and by the origins' referrals.
