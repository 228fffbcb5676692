# Fetching whole regions, and the cold storms' targets

Three designs cut the messages of a storm with no plan. Together they gained about 3%, and they were taken out.
Storms are the judge's. "32 cores" is 40 hosts on a VM that ran nothing else. "8 cores" is 10 hosts on a part of a busy VM, where new memory is dear.

## The two targets

**Both are missed.** Times are the slowest boot in seconds on 32 cores, in three runs that alternated with 0.4.0's. The floors were timed on other such VMs.

| Storm | Target, over 0.4.0 | Latest runs | 0.4.0 | Measured floor | Designs that were built |
|---|---|---|---|---|---|
| `private` | 0.8, or 10.7 s | 11.99, 11.75, 11.77 at d36a67fb: **0.88** | 13.34, 13.03, 13.36 | 9.23, 10.16, 9.59: the same storm without its private reads | Kept: [slow start](slow-start.md) (370ae068) and [batches of bulk](batches.md) (8615124a). Lost: [collectors](batches.md#a-collector-for-each-region) (d2bc689f), [writing on the queueing goroutine](live-profiles.md#other-designs) (579d90d) and a larger buffer under TLS (d0af975) |
| `blind` | 0.75, or 10.4 s | 14.07, 13.70, 14.58 at 18e1eb9d: **1.02** | 13.7, 13.8, 14.5 | 9.80, 9.75, 9.50: `same`, which has a plan before it begins | Kept: [live profiles](live-profiles.md). Lost: collectors (d2bc689f), and below, regions (77deca90), an earlier hot set (0f781f88) and batched speculation (107e1981) |

Each floor is below its target, so neither proves the target impossible. But `blind` would have to shed nine tenths of what having no plan costs, and `private` half of what its private reads cost.

Both were also to be ahead of dnbd3. On 8 cores, in two alternating pairs with 8927d0be's swarm:

| Storm | Swarmboot | dnbd3 | CPU-s a host |
|---|---|---|---|
| `private` | **11.05, 9.40** | 12.12, 10.65 | 6.50, 5.30 against 6.90, 5.66 |
| `blind` | 13.13, 15.05 | **12.53, 13.86** | 7.37, 8.53 against 6.41, 7.01 |

Those origins had 100 Mb/s for each host, which is four times the standard storm's. The last comparison on 28 cores is older than slow start, and dnbd3 won both there.

## The problem

A node's profile in `blind` is still flat. Of 8.0 CPU-s on 8 cores, the first touch of memory took 2.2, zstd 1.4, the links' system calls 0.8, SHA-256 and AES 0.65, and Go's scheduler 0.4.
All look-ups in maps took 0.23, and no caller over 0.02. So the work had to shrink, and the traces showed two ways.

- The ten recorded boots read 13,567 blocks of 64 KiB between them, and each reads 11,250. Their orders differ: two other boots have read 65% of a boot's blocks well before it does.
- Their regions of 2 MiB hold 23,264 blocks, so over half of a region is read. Read-ahead looks only forward, and misses the start of every file.

## The designs

- **Regions.** Once a guest with no plan has read three pieces of a region, the rest follows as bulk. A guest whose reads are scattered gets none.
- **An earlier hot set.** Every piece of the live profile is hot, until the hot set is twice what its reader has read. That bounds what a host fetches for other jobs.
- **Batched speculation.** While processors are contended, speculative bulk waits up to 200 ms for four pieces with one delegate, and for room to send them together.

They were chosen in a throwaway copy of the simulator that also ran live profiles, with 40 hosts and round trips of 2 ms. There, batching was always on, and also took pieces along with any other request.
Counts are for one host, from one run each.

| Policy | Writes of requests | Reads that waited | Pieces received | Origins' MB | Slowest boot |
|---|---|---|---|---|---|
| Unchanged | 11,696 | 1,978 | 16,512 | 473 | 12.5 |
| Batched | 10,516 | 2,022 | 16,468 | 472 | 12.5 |
| Every listed piece is hot | 10,749 | 1,852 | 17,106 | 473 | 13.3 |
| Batched, and regions for every guest | 8,418 | 1,348 | 18,764 | 573 | 10.9 |
| All three, with no bounds | 7,198 | 1,159 | 19,489 | 573 | 10.8 |
| **All three, with their bounds** | 7,771 | 1,414 | 18,007 | 548 | 11.4 |
| Unchanged, with a plan | 4,060 | 176 | 13,712 | 358 | 6.1 |
| Generated boots, unchanged | 15,090 | 2,844 | 19,821 | 1,410 | 15.2 |
| Generated boots, all three | 14,637 | 3,128 | 24,016 | 1,529 | 15.4 |

Regions of 4 to 16 MiB saved no more waits, and those of 1 MiB far fewer.

## The result

`blind` on 32 cores, in the order of the runs. The machine grew faster meanwhile, as the guests' own CPU-s show.

| Build | Slowest boot | CPU-s a host | The guests' | Origins' MB |
|---|---|---|---|---|
| Unchanged (61b59f51), while the VM's host withheld processors | 15.81 | 8.21 | 75.4 | 521 |
| Regions alone | 14.23 | 7.49 | 71.3 | 598 |
| **All three** | 14.48 | 7.50 | 69.6 | 600 |
| All three, and half as much urgent read-ahead | 13.97 | 7.21 | 71.1 | 595 |
| Unchanged | 14.58 | 7.52 | 71.1 | 521 |
| The other two, without regions | 14.70 | 7.50 | 70.9 | 522 |
| **All three** | 14.13 | 7.26 | 67.8 | 600 |
| All three, half the urgent read-ahead, and regions for every guest | 14.07 | 7.26 | 67.5 | 618 |
| Unchanged | 14.17 | 7.32 | 68.9 | 521 |
| Regions and batching | 13.88 | 7.33 | 67.0 | 598 |
| **All three** | 13.45 | 7.08 | 69.4 | 596 |
| All three, and half as much urgent read-ahead | 14.12 | 7.30 | 68.2 | 598 |

**The wrong guess was that messages are most of what `blind` costs beyond `same`.** By [the earlier profile](live-profiles.md#the-problem) they are about half. A third fewer requests then save about 0.4 CPU-s,
and the 6% more bytes that hosts received presumably take half of that back.

8927d0be took all three out. The gain is within the runs' spread, the origins send 15% more, and generated boots gain nothing in the simulator.
Regions may pay where round trips are the limit and the origins' links are not. That was only simulated.
