# The piece cache

## The problem

In a storm a host takes in about 11,000 pieces (340 MB) in 3 s, serves as many, and reads about 700 MB of
stored bytes for two guests, within 3.5 CPU-seconds in all. No damage may reach a guest, nothing may be
advertised before it is verified and synced, and a sick disk may not hold up a read.

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load 9 to 67). Compare
them only within a table.

## Trust nothing that was stored

The first plan was to write, sync, record and sync again, and to believe a record after a restart. But a file
can be damaged while the node is down, so a recorded piece has to be hashed again before it is advertised
anyway. Then a record proves nothing, and its order against the data does not matter. So records sit at the
head of their segment, and one sync covers both. That halves the syncs that compete with guests' flushes,
and leaves no second file to go stale.

The price is hashing the whole cache after each restart, in the background, resting half the time. For 340 MB,
opening takes 6 to 14 ms and everything is advertised after 0.9 s. Reads do not wait for it. Those times are from the page cache, which a restart [now
empties](bugs/N1400-restart-advertises-lost-pieces.md).

## The check on the way from disk

| Check, one core, 32 KiB | GB/s, three runs | CPU for 1 GB |
|---|---|---|
| SHA-256 | 1.3 to 1.4 | 0.74 s |
| AES-GMAC | 3.5 to 5.1 | 0.21 s |
| HighwayHash-128 | 9.0 to 9.3 | 0.11 s |
| **XXH3-128, random seed** | 42 to 52 | 0.02 s |

Any of the last three works, because the tag is made from verified bytes and kept in memory beside the name:
a swapped or stale file cannot bring its own.

GMAC came first, for its proven bound even against a forger ("Add the piece cache", 18fd922). It cost 32 guests
about 3 CPU-seconds (20.5 against 17.5, medians of three), and left 128 KiB reads at depth 1 behind nbdkit
(see [decoded-pieces.md](decoded-pieces.md)). For two guests it cost about 0.1 s. XXH3 has no such proof. But
a forger would need to write the node's own 0600 files, and could then change an overlay too. Peers' bytes
always pass SHA-256 first. So XXH3 won.

## Eviction

Segments go whole, so nothing is ever copied. Each worth has its own stream of segments, which keeps relayed
pieces from diluting the rest. Strict order by worth would keep a dead image's share for ever, so value fades
with the bytes written since a piece's last use. The weights (1, 8, 64) are a judgement and were not tuned.
A warming [overrules them for a while](bugs/N648-warm-fails-on-full-cache.md).
Copying a segment's hot survivors forward was not built; a test showed one hot piece leaving with twelve cold ones.

## What it costs

`go test -run - -bench Storm -benchtime 1x ./internal/swarm/cache`, two runs each, still with GMAC:

| CPU, ms | ext4 | tmpfs |
|---|---|---|
| Take in 340 MB, through to the sync | 1698, 442 | 1211, 868 |
| Read 680 MB | 283, 359 | 289, 278 |

System calls are about half of the profile. The spread in the first row is probably the cost of fresh
page-cache pages on this machine. The newest 4 MiB of pieces, and 16 MiB of the host's share, stay in memory,
since peers ask for those most.

## What went wrong

- The property test lost an advertised piece. An evicted segment's deletion had not been synced, a power loss
  brought the file back, and the restart evicted another to get under the limit. Deletions are now synced.
- Listing durable pieces sorted the whole cache, under the scheduler's lock, for every new link. It now walks
  the segments backwards.
- A deleted folder's open segments went on taking pieces, which were advertised ([N80](bugs/N80-deleted-cache-still-advertised.md)).
