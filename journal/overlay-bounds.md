# What one writing guest may cost its host

An overlay kept its whole map in a B-tree and a descriptor for each 16 MiB of log. A guest that wrote 8 million scattered
ranges took 515 MB and stalled one write for 2.6 s, and one that wrote 50 GB needed 3,000 descriptors. Its neighbours paid.

Figures are from three cores of a busy 32-core virtual machine with ext4 on a virtio disk, one run each.

## The map

Three ways were argued, and one was built:

- **Refuse writes past a budget.** Simple, but 64 MiB is a million ranges, which 4 GB of random 4 KiB writes reach. A database
  test would get ENOSPC on an empty disk.
- **Keep the map's pages in the log.** Checkpoints become incremental, but uniformly random writes dirty every page between two
  checkpoints anyway, each eviction becomes durable garbage, and compaction has a second kind of thing to move.
- **Spill pages to a scratch file** (chosen). The durable format does not change, the file needs no sync and no recovery, and
  the kernel's page cache decides how much of it stays in memory. Each page's checksum stays in memory, so a stale page cannot
  pass for a fresh one.

Only writes bring a page in. A read decodes the spilled page in place and then checks that its version has not changed, so
reads and scans neither evict anything nor wait for a writer.

Each disk gets an equal part of the budget and evicts only its own pages. One list for the host would use the memory better,
but a guest's write would then take a neighbour's lock and write to its file.

The B-tree's copy-on-write snapshots had to go, and they were most of the memory: under random writes a checkpoint held a
second copy of the tree, and a third encoded. A checkpoint now walks the live map and leaves out data written since it began.
Replay from its start puts that back, so the log and the mark are synced before the rename.

Joining neighbouring ranges went too. It existed to keep the map small. From reading the code, it would have rewritten all
34 GB of a guest that wrote 262,144 blocks of 128 KiB in order, in one pass that writes end up waiting for. It [came back](bugs/N115-small-writes-cannot-fill-limit.md)
for one case: small writes, when the guest would be refused otherwise.

## Stalls

Writes ran freely until maintenance was overdue, and then waited for the whole pass, whose length grows with the map. Now each
write rests in proportion to its size over the square of the headroom left. Headroom then falls as 1/t and lasts for a pass
of any length; a linear rule spends it exponentially. The first version used a fixed starting rate, and a test with a small
slack ran out of headroom at once. The rate now scales with the slack.

`BenchmarkFlood` with `-flood 4`, before and after:

| 4 GB written as | MB/s | Slowest write, s | Heap, MB | Descriptors | Reopening, s |
|---|---|---|---|---|---|
| 1 million scattered 4 KiB blocks | 428, 316 | 0.26, 0.007 | 236, 52 | 253, 74 | 0.16, 0.24 |
| 7.8 million scattered sectors | 57, 37 | 1.74, 0.015 | 1,564, 139 | 271, 75 | 0.85, 3.3 |
| 4 KiB blocks over 400 MB | 248, 231 | 1.18, 0.32 | 36, 17 | 78, 74 | 0.06, 0.02 |

The heap includes garbage, so it is about twice the budget. The price is a third of the rate, and a slower restart, for a map
that has spilled: each write or replayed record then reads one page and writes another. Through a node, 5 GB of 16 KiB writes
ran at 369 MB/s before and 372 after. A read of an unwritten block took 93 to 113 ns before, and 89 to 92 after.

## Descriptors

Segments are opened on demand, but one with unsynced records stays open: Linux may not report a failed writeback through a
descriptor opened later. A guest that never flushes is flushed when those fill its part.

Syncing a folder needs a descriptor, and failing to get one counted as a failed sync, which is rightly never forgotten. The two
are now told apart. That alone would still hand the guest one EIO, after which its file system goes read-only, so the node
also waits for a descriptor: at first for 10 s, and [since](bugs/N84-no-descriptors-fails-write.md) for as long as the guest does.

## Noticing loss

The mark was optional, because nothing synced it. An overlay with no checkpoint yet, whose log and mark were deleted, therefore
looked new. Format 2 creates the mark durably and requires it, and syncs it whenever a flush reaches a new segment.

- Syncing the mark on every flush would also notice damage to the last records after a power loss, but doubles the cost of
  a boot's 600 flushes. That was [later paid](bugs/X2-damaged-tail-unnoticed.md).
- Putting the mark inside the checkpoint would let a lost mark alone be harmless, but means overwriting part of the one file
  that is otherwise replaced atomically.

The mark's first sync runs beside the checkpoint's, and opening a new overlay syncs its folder once where it did twice.
Creating and opening took 5.1 and 5.9 ms before, and 2.6 and 5.2 after.

## A full disk

The cache was limited by `--cache-size` alone, so on a smaller disk it kept the space that guests needed. Evicting on ENOSPC is
not enough, since the cache takes the space straight back. A lower limit would have to be raised again by some rule. So the
cache always leaves a reserve free, and a VM's file that meets ENOSPC asks it to restore the reserve, and tries again. That
needs no state, and a cache on a disk of its own sees its reserve intact and gives up nothing.
