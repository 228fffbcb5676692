# The lab

All timings here are from a 32-core AMD EPYC that other work kept at a load of 15 to 80, so they are pessimistic and
only comparable within one table.

## Blocks that are cheap to check and dear to decode

On 400 machines, the checker shares one core with the node and no host can hold a 30 GB image. Two boots are 1.4 GB of
reads, so checking at 1 GB/s would take 1.4 of the 3.5 CPU-seconds that the node itself may use. But data that is cheap
to generate is usually cheap to decompress, which would flatter the product.

The obvious generator draws literals and repeats for every block: several hundred random numbers a block. It was not
built. Instead, 128 such blocks are drawn once. A block is one of them XORed with one of 64 repeated bytes, with its content
number stamped into each sector. XOR keeps a template's inner repeats, and hides it from its other uses. Consecutive content
numbers walk through all 8,192 variants, so a compressor finds nothing to share within 32 MB of a file.

Generating ran at 17 GB/s on a core, and generating and comparing at 7.0 to 11.8 GB/s (`BenchmarkGenerate`,
`BenchmarkCheck`). A 30 GB image takes 2.8 s to write to /dev/null. Through a pipe it took 22 s under a load of 80, nearly
all of it in the kernel.

In place, with cold caches, checking is slower. Two full boots of a 30 GB image, pinned to one core, cost the stand-in guests
1.0 and 1.8 CPU-seconds in two runs, and 35 MB. In the first, 0.29 s was checking (about 5 GB/s) and half was system calls,
which a hypervisor would make too.

The lengths of literals and repeats set the decoding speed. Each row is three runs on 64 KiB pieces, alternating with pieces
of Debian's shared libraries, which packed 3.04 to 1:

| Literals, repeats | Ratio | Decodes at, MB/s | Libraries, MB/s |
|---|---|---|---|
| **1-6, 6-14** | 2.55 | 407-424 | 444-576 |
| 1-8, 7-17 | 2.63 | 447-598 | 444-544 |
| 1-10, 8-20 | 2.69 | 475-728 | 437-661 |

Only the first is never kinder than real data, whose ratio over a recorded boot is 2.58. It probably overstates the cost of decoding by a fifth.

## Generated boots

Steps are cut from the image's files with gaps between reads, and shuffled locally. Means of five boots each:

| | Generated | Recorded |
|---|---|---|
| reads | 9,679 | 10,334 |
| MB read | 701 | 682 |
| reads of 4 KiB | 2,106 | 2,213 |
| reads over 64 KiB | 4,973 | 5,125 |
| reads that continue the last one | 1,692 | 1,615 |
| reads that continue one of the last 16 | 3,805 | 3,554 |
| 64 KiB pieces touched | 11,573 | 11,624 |
| MB written; flushes | 49.6; 612 | 44.2; 611 |

A test holds each within 25%. Think times have the recorded sum and skew but are drawn independently, so there are no long
idle phases. Generated writes go to the end of the image, and are read back only after the boot.

"4% changed, mostly in what boots read" cannot hold at 30 GB: 4% is 1.2 GB, more than a boot. The generator keeps the figure
that decides a storm, 9% of what boots read, and puts the rest of the 4% in other files.

The first version tossed a coin for each file. At 28 GiB that changed 6.9% of the shared files instead of 9%, because a few large
files hold most bytes, so the seed decided how hard a release was. The chance now rises when a release is behind its share.

## A router, not a bridge

A bridge with fixed ARP tables needs an entry for each pair of machines: a million at 1,000. Taking a port off a bridge also
cannot cut one direction, or part a rack while leaving it whole. So each machine has one wire to a router, and cuts are a
set of address pairs in one nftables rule, which is installed at the first cut. At 1,000 hosts, building took 30 s, cutting a
rack 0.6 s, and cutting 100 hosts 2.7 s, which is too slow to time a fault closely at that size; `pause` and `kill` are immediate.

The kernel used had no netem, so the lab has no added delay. Round trips of 5 ms need separate machines.

## What "distinct bytes" divides by

Each origin knows the distinct pieces that it sent, but the two sets can overlap, and they include the training boots. The
report instead looks the workload's reads up in the image's index, which needs nothing from the system under test. The price is
that unread prefetch counts as waste: a cold storm of 8 hosts showed 1.17, with no way to tell repeats from extra pieces. The
ratio is a ceiling on how often a piece leaves the origins.

## Watching nodes

Attach and detach go through the real commands, since their cost is part of a boot. Samples use the control socket, because
a process for each of four samples a second would load a one-core host. On one machine all hosts share 400 samples a second.
Sampling still shows in a node's CPU time, so measure an idle node with `Machine.Usage` and no storm.

## The yardstick for generated images

nbdkit needs the image as a file, which a 30 GB one on a small host cannot be. There the yardstick is Swarmboot's own NBD server
and overlay over the generator. With four recorded boots on tmpfs, one run each, nbdkit took 5.37 s and this took 5.14 s,
so it is not the easier mark.
