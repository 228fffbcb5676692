# Leave the disk to the guests while they boot

## The problem

Every gain had been measured with the hosts' folders in tmpfs. With 40 hosts on one real disk, the `same` storm took 20 to 23 s for de13a33 and 20 to 36 s for the
new data path, with the processors only 38 to 63% busy. A boot flushes about 600 times, and each flush waited behind the cache, which wrote
350 MB a host and synced five times a second. A host with a disk of its own has the same queue, only shorter.

## Options

Each figure is one run on an idle 32-core VM; the slowest boot in seconds. Commit 8d253b3 has the switches.

| Design | Real disk | tmpfs |
|---|---|---|
| de13a33 | 21.5, 23.2 | 14.3, 15.6 |
| Write at once, through the page cache | 20.6 | |
| Write at once, with `O_DIRECT` | 20.4, 22.9, and once 36.1 | 12.1 |
| **Keep new pieces in memory while guests read, and write them afterwards** (085ebdc) | 13.9 | 11.4 to 12.8 |

The first guess was that `O_DIRECT` had caused the 36 s. It had not: the disk's speed varies, and the next pair was level. A lower I/O priority was not tried, since
most NVMe disks have no scheduler that heeds it.

Lingering pieces have since moved out of Go's heap. See [ready-memory.md](ready-memory.md).

## Why this is safe, and what it costs

The cache can be fetched again, and a piece is advertised only once it is synced, as before. A delegate serves its row from memory without advertising, so the swarm
does not miss the advertisements.

It moves the writing past the boot, and does not remove it: the judge's CPU time for a boot no longer includes about 0.3 s a host. A node uses about 400 MB
more for those seconds, within `--memory`, and a crash loses up to 30 s of fetching. Where a page's first touch is dear, writing those pieces through the page
cache afterwards paid that price twice (7.2 CPU-s a host against 6.4 at 400 hosts), so they are written with `O_DIRECT`.

The change made several fault tests pass without touching the cache's disk, because their boots are small. The independent check noticed, and they now reach it (65e8cb2).
