# Mixed work on little memory

## The problem

`bench/mixed` boots 16 guests on one host from four images of Zipf popularity, with new guests in each round. Their working sets come to 2 GB, and `--memory 512MiB` holds 310 MB of decoded
pieces. On 8 cores, bd3661c took 4.3 s and 22 CPU-s a round. Local disks took 2.2 s and 6 CPU-s.

The guests read 5.6 GB a round, and the node decoded 6.5. So the set saved less than it wasted. Decoding was 36% of a profile, and the collector and allocator 16%.

## The floor

With `--memory 4GiB` nothing is decoded twice, and a round took 2.1 to 2.3 s and 10 to 11.6 CPU-s on 16 busy cores, where 512 MiB took 3.5 to 5 s and 26 to 29.
No eviction policy gets near that, since each guest reads in an order of its own. A throwaway model replayed the node's real sequence of reads, and counted GB decoded in a round:

| Policy | 310 MiB | 400 MiB |
|---|---|---|
| No sharing between guests | 5.95 | 5.95 |
| Shelves, least recently used (today's) | 4.46 | 4.15 |
| Single pieces, least recently used | 4.38 | 4.06 |
| Shelves, first in and first out | 4.47 | 4.21 |
| Shelves, least often used | 4.57 | 4.12 |
| Pieces sorted onto shelves by how many guests have read them, behind a window of 64 MiB | 4.16 | 3.34 |
| Knowing the future | 2.54 | 2.20 |

I expected frequency to keep the most popular image and save a third. At this size it saves 7%, because 16 guests need much of the set for the pieces that they are in the middle of. It was not built.
At 1.6 CPU-s a GB, today's policy has a floor of 7 CPU-s for decoding alone, and foresight would have 4.

## What was changed

Rounds 2 and 3 of one run each, on 8 quiet cores, with ext4 on a loop device in memory:

| | Slowest boot, s | CPU-s | Beside scanning jobs and a release: boot; CPU-s |
|---|---|---|---|
| bd3661c | 4.40, 4.43 | 22.2, 21.9 | 3.35; 15.0 |
| Shared free lists | 3.44, 3.74 | 16.8, 18.0 | 3.58; 15.7 |
| And nothing is decoded ahead while the set thrashes | 3.18, 3.00 | 13.3, 12.2 | 2.53; 9.6 |
| And [a thread for each core](dense-hosts.md), and [decoding off the reader](queued-requests.md) | 2.79, 2.67 | 12.0, 11.2 | 2.40; 9.5 |

**Free lists.** The node allocated 13 GB in three rounds, nearly all of it objects that were "pooled": the overlay's record buffers, zstd's decoders, and buffers of pieces and requests.
`sync.Pool` keeps one for each processor, and drops it after two collections. The heap is collected after 24 MB of garbage, which two dozen new record buffers are. `platform/freelist` is one stack for all
processors. For the first two kinds alone, it took the collections from 592 to 214.

**Thrashing.** Steering names 96 pieces ahead of each guest, and the set turned over four times a second. The first rule was to stop while the set is *crowded*, which means that a shelf is reused within a minute. But one job
that scans would then stop decoding ahead on a large set too, so the rule is one second. Two guests on 256 MiB, with cores to spare, also did no worse without decoding ahead: 1.8 to 2.0 s and 1.5 to 1.9 CPU-s, against 1.9 to 2.5 s
(and one disturbed run of 5.9) and 2.2 to 2.9.

## Not built

- **A second tier of decoded pieces in the page cache,** as in [decoded-pieces](decoded-pieces.md). Through the cache's guarded reads it would cost an estimated 0.8 CPU-s a GB against 1.9, so it saves about 4 of 11 CPU-s.
  It takes 2.5 times the page cache of the stored pieces, on a host whose operator has said that memory is short.
- **`MADV_FREE` for evicted shelves** needs no disk, and the kernel could take them at once. But the node would then be seen to exceed `--memory`.
