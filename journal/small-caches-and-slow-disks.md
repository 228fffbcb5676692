# Small caches and slow disks

All figures are from four cores of a busy machine, with the builds in turns.

## A cache of half a boot

Peers sent such a host twice the bytes (N3104). The farm was `lab storm --image gen:512MiB --hosts 12 --rack-size 6 --scale 0.08 --host-mbit 80
--origin-mbit 200`, with nodes of 128 MiB. A boot is about 23 MB stored, and the cache 12 MiB. An earlier trial had found five times the bytes,
which this farm did not show.

A log of one host's requests gave the cause. Its share took most of the cache. Of 28 MB that it fetched again, 15 had been evicted unread,
5 came after both guests had read it, and 7 had left between the two guests' reads.

| Design | Peers, MB | Origins, MB |
|---|---|---|
| A large cache, at 7247799c and now | 379; 378 | 76; 78 |
| 7247799c | 733, 720, 715 | 76 |
| Keep the newest half of the cache before the share; three quarters | 735; 767 | 95; 115 |
| Lead by a sixteenth of the cache, not a quarter | 746 | 76 |
| No bulk; with that lead too | 607; 576 | 76 |
| **No bulk, and a lead of a thirty-second (c2e3d53c)** | **531, 533, 537** | 78 |

The first guess was the order of eviction, and that only moved the loss to the origins. The chosen rule applies if the hot set is over three quarters of the cache.
It gives 1.41 times the bytes, against a target of 1.5, and the slowest boot went from 8.8 to 9.5 s to 8.2 to 8.4. Most of what is left is the second guest's reading.
The origins' 78 MB came with other changes: the rule alone gave 76. What it costs on fast links, where bulk would have been early enough, was not measured.

## A disk of 50 MB/s

Beside a cold scan of 2 GiB, the slowest attach took 2.0, 1.5 and 0.9 s (N3105). The page cache took the pieces at the network's speed, and each
sync then queued all of them at once. The syncer now hands a segment to the device 512 KiB at a time (3c03e0e9), and the slowest attach took 0.39, 0.32 and 0.29 s.
Steps of 1 MiB gave 0.52. A small job's whole `run` went from 1.5 to 3.0 s to 0.8 to 1.1.

Holding the writer back was weighed and not built. The page cache is a far larger buffer than the node's, which would then drop pieces.

A step's error counts as a failed sync, since the kernel reports it only once. On a fast disk the steps are one more system call for each 512 KiB, and their cost was not measured.

Beside four guests that each flush 64 MiB at a time, an attach took 4.6 s before this change. Those are the overlays' syncs, which it does not touch.

## Writing to the cache off the path

A piece already goes into a queue in memory, and another goroutine writes it, so no read or relay waits for that. In a profile of a cold scan,
`Put` had 0.6% of the node's processor time. Nothing was changed.
