# Keeping decoded pieces

This was the design up to de13a33, under a limit of 256 MB. [resident-pieces.md](resident-pieces.md) replaced it.

## The problem

Decoding is the node's largest cost: zstd is about 70% of the CPU under a guest's read. A piece averages 74 KiB and a
fifth of reads are 4 KiB, so one guest comes back to a piece many times. Two guests read mostly the same bytes, but
in different orders, and the node has 256 MB. Cached reads should also match nbdkit over a 700 MB working set.

Figures are from a 32-core AMD EPYC virtual machine that was busy with other work (load 23 to 67), so CPU times
are high. Compare them only within a table.

## What to keep in memory

A throwaway model replayed the recorded Debian boots (think times divided by 24) over 16/64/256 KiB pieces.
It counts MB decoded; two guests start within 0.1 s, and the figure is the mean of five pairs.

| Policy | 1 guest, 32 MiB | 2 guests, 32 MiB | 64 | 96 | 128 | 32 guests, 96 MiB |
|---|---|---|---|---|---|---|
| Whole pieces, LRU | 942 | 1874 | 1696 | 1603 | 1529 | 27095 |
| **Blocks that some guest has not read, LRU** | 801 | 1720 | 1544 | 1450 | 1389 | 26828 |
| The same; past the newest quarter, evict at random | 825 | 1756 | 1574 | 1472 | 1395 | 27590 |
| The same; evict the newest | 918 | 1992 | 1781 | 1631 | 1517 | 32859 |
| The same; evict what fewest guests still want | 802 | 1778 | 1597 | 1485 | 1405 | 30599 |
| Knowing the future | 778 | 1429 | 1296 | 1226 | 1172 | 15375 |
| Unlimited memory | 771 | 836 | 836 | 836 | 836 | 930 |

The guess was that LRU would do badly, as it does on a loop, and that holding on to old blocks would win. It lost.
Dropping what every guest has read is worth as much as 30 to 60 MiB more memory. But no policy makes two guests
decode a piece only once: they are too far apart. For a pair that the model puts at 1561 MB, the real pool
decodes 1632.

Blocks live in an arena outside the Go heap, and are copied in and out under a lock, so there is no reference
that could outlive its block. A guest that does read a block again gets plain LRU for that piece.

## The scratch file

Memory cannot help 32 guests, or random reads of 700 MB. So pieces that are decoded often go to a file, with a tag
in memory for each block. `BenchmarkHost` in `internal/disk/imagedisk` runs the real pool on a real cache in tmpfs, here with
the recorded boots. Medians of three, except the first row, which is one run:

| A piece is written at | 2 guests: CPU-s | MB decoded | 32 guests: CPU-s | MB decoded |
|---|---|---|---|---|
| Never (GMAC) | 4.1 | 1634 | 27.4 | 6635 |
| Its fourth decode (GMAC; dd4ca70, "Add the base disk and its pool of decoded blocks") | 4.1 | 1629 | 20.5 | 3276 |
| Its fourth decode (XXH3, as below) | 4.0 | 1628 | 17.5 | 3270 |
| **Its fourth, or its second if three guests are yet to come** | 3.8 | 1632 | 15.2 | 1839 |
| Its first, if any guest is yet to come | 4.4 | 939 | not run | |

The benchmark's 32 guests reuse ten boots and start together, which is kinder than the model's spread of 1 s.
The last row halves the decoding for two guests and still costs more (4.4 against 4.0 in the same sitting),
because it writes 900 MB of fresh pages. On a machine with cheaper pages it might win.

Through NBD, with fio's random reads within 700 MB after 14 s of warming, and the cache on ext4. IOPS, medians of
three alternating 1 s runs, against nbdkit's file plugin under its cow filter:

| Read | nbdkit | Tags by GMAC | **Tags by XXH3** |
|---|---|---|---|
| 4 KiB, depth 1 | 8,669 | 32,550 | 26,123 |
| 4 KiB, depth 16 | 35,453 | 77,502 | 102,204 |
| 128 KiB, depth 1 | 4,834 | 4,587 | 5,722 |
| 128 KiB, depth 16 | 7,357 | 9,464 | 10,043 |

The first row is noisy: single runs ranged from 10,000 to 38,000. Without the file, a 4 KiB read costs 186 µs
before NBD.

## What did not pay

- **Decoding straight into the caller's buffer:** 127 to 137 µs for 64 KiB, against 87 to 120 µs for decoding into
  a scratch buffer and copying. zstd copies faster when it may write past the end, which a caller's buffer forbids.
- **Huge pages for the arena:** 4.2 against 3.8 CPU-seconds for two guests, and 14.7 against 15.2 for 32: noise.

## What is left

Two guests decode 1.5 to 1.6 GB, which alone is over half of a host's CPU budget. Only a cheaper codec changes that much.
