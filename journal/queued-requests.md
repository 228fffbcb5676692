# Small requests at depth

## The problem

After its boot, a job reads all over an image that is far larger than the decoded set, and writes in small pieces. At depth 32, bd3661c answered about 10,000 such reads a second,
hardly more than at depth 1, and 36,000 writes. qemu-nbd on qcow2 answered 73,000 and 65,000.

The floors: a read decodes one piece in about 110 µs, so seven cores give 64,000. A write is one `pwrite` of about 5 µs, and its client's own sending allows about 90,000.

## Each change by itself

`bench/queued.sh` on 8 cores, with ext4 on a loop device in memory. Each row adds to the one before. These are single runs, in thousands of requests a second, as NBD / vhost-user-blk.

| Change | Reads, depth 32 | Writes, depth 32 | Reads, depth 1 | Writes, depth 1 |
|---|---|---|---|---|
| bd3661c | 10 / 10 | 36 / 36 | 8.7 / 9.2 | 25 / 30 |
| The reader decodes nothing | 36 / 39 | 37 / 38 | 8.5 / 9.8 | 29 / 33 |
| Threads follow the load, which moves only the reads; writes go through one queue, which moves only the writes | 50 / 48 | 53 / 48 | 9.2 / 10.3 | 29 / 33 |
| A batch of writes shares one receipt | 51 / 45 | 76 / 86 | 10.3 / 11.0 | 25 / 29 |

**The reader decodes nothing.** `TryReadAt` decoded a cached piece on the connection's reader, since that "needs no wait". A prototype timed each such call, and sent the next 256 reads to
goroutines after a slow one. It was simpler to take decoding out of `TryReadAt`. The fear was for depth 1, but the reader already steps away without a hand-off when nothing else waits, and that
costs two `epoll_ctl` against 110 µs.

**Threads follow the load.** A node with one disk ran four threads, because more only wake each other in a storm. It now runs twice as many as it keeps busy, up to the cores.

**One queue.** Each queued write had a goroutine, and they took turns at the overlay's lock. A write with FUA still gets its own, so that several can share a sync. On a node that cannot see `/sys`, and
so syncs every change, a batch shares one sync.

**One receipt.** With the queue in place, a profile gave 52% of the writer's time to the receipt's `ftruncate`, and 28% to the write itself. A receipt must precede the reply and nothing else, so
up to 32 KiB of writes now share one. Half of the writes in the overlay's crash tests take this path.

## A test that stopped testing

NBD's tests chose between the two kinds of socket by setting GOMAXPROCS. Once that count was cached, both halves ran on threads. It showed only as one test that took 12 s instead of 1.

## Three alternating runs

`bench/queued.sh` on 8 cores of a VM that ran only one other benchmark, with its own disk. Thousands of requests a second, at 60eb27b, which has [the pool of workers](worker-pool.md).

| Load | NBD | bd3661c | vhost-user-blk | bd3661c | qemu-nbd, six runs |
|---|---|---|---|---|---|
| Reads, depth 32 | 40.6, 34.3, 41.5 | 7.5, 7.4, 7.7 | 41.1, 38.5, 44.3 | 7.5, 7.5, 6.8 | 23 to 61 |
| Writes, depth 32 | 73.0, 70.2, 77.1 | 30.9, 28.0, 33.0 | 57.4, 56.9, 54.2 | 28.4, 24.4, 30.8 | 31 to 35 |
| Reads, depth 1 | 6.0, 5.5, 6.0 | 4.8, 5.8, 5.2 | 5.9, 5.8, 6.4 | 4.9, 6.0, 5.2 | 8 to 20 |
| Writes, depth 1 | 20.2, 20.2, 19.9 | 18.3, 18.5, 17.8 | 24.0, 22.9, 22.2 | 21.9, 23.3, 24.4 | 7 to 12 |

Both aims are met: four times the reads, and as many writes as qemu-nbd.

An earlier run had given 13,000 writes at depth 1 over NBD, against up to 19,000 for bd3661c. **That did not come back, and its cause is not known.** On a shared disk, 13 alternating runs each gave 23,500 to 30,400 for 399a21d
and 23,200 to 32,800 for bd3661c. I suspected threads left over from a deep queue, but the rate was the same before and after one.
