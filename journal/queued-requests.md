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
