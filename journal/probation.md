# Reuse decoded memory during a first boot

Storms are the judge's. Times are the slowest boot in seconds, and CPU-s are for one host. "32 cores" is a VM that ran nothing else and keeps the memory
that it has touched. "8 cores" is 10 hosts on a part of a busy VM that hands free pages back after 2 s, where one build varies by 10% and more.

## The problem

An idle node took 1.5 GiB, and twice a storm had taken five times its usual time. The aims were 0.6 of bd3661c's peak memory in `same` with no slower boot,
and a worst of ten runs on a new VM within 1.5 of their median.

**The cause is the first touch of memory.** bd3661c's first `blind` on a new VM took 26.6 s and 17.6 CPU-s, and the next two 13.5 and 13.7 s, at 7.5 and 7.7.
In the first ten seconds of the slow run, 40% of all samples were in the kernel's `clear_page_erms`, which is where a VM waits for its host to back a page.
The other suspects did not show: there was no compaction stall, no direct reclaim, no fallback to small pages and no stolen time. That run was two times slower and not five,
so the two earlier runs are explained only if their hosts charged more for a page.

On 8 cores, `perf` put the first touch at 3.2 of 8.0 CPU-s in `private` and 1.9 of 7.8 in `blind`. All decoding took 1.0.

| One GiB, on a VM whose memory is not backed | CPU-s |
|---|---|
| First touch, in huge pages | 1.65 alone; about 2 in a storm |
| Free a huge page, and touch its address again at once | 0.06 |
| Decode it again | 1.1 |

A cold host touched 0.87 GB of decoded pieces and 0.39 of [lingering](linger.md) ones. But a guest reads a piece once, so a decoded piece that both guests have read is dead.

## The design

A newly decoded piece is on probation. Each slab counts the bytes that guests read from it. Beyond an allowance for each guest, a new slab replaces the one that was read most,
if even the last guest has begun on it. A piece that a guest comes back for is kept as before. So is all that a guest read, once it detaches, which costs one more decoding of
the part that was given up. Hosts with five guests or more have an allowance larger than a boot, and do not change.

A slab that a socket may hold cannot be written again. It is freed and touched at once, which the table's second row makes cheap.

The hot set is no longer decoded as it arrives, since that would hold all of it at once. An idle node keeps 896 MiB ready, less what it holds. While it takes slabs, it keeps 16 MiB
ready ahead of them, so that no guest or link waits the 4 ms of a touch.

## Options

A replay of five pairs of recorded boots, in pieces of 64 KiB and without steering, gave the decodings for each distinct piece.

| Which slab goes | 256 MB | 384 MB | 512 MB |
|---|---|---|---|
| The least recently used | 1.13 to 1.68 | 1.10 to 1.56 | 1.07 to 1.33 |
| The most recently used | 1.15 to 1.65 | 1.08 to 1.47 | 1.04 to 1.30 |
| The one that most guests have passed | 1.11 to 1.60 | 1.02 to 1.33 | 1.01 to 1.08 |

Real nodes did worse than that, on 8 cores. The figures are MiB on a host.

| Design | `private`: held; decoded | `blind`, the worst host: held; decoded | `same`: a node's peak |
|---|---|---|---|
| No probation | 890 to 920; 872 to 903 | | 1,690 |
| Passed means that each guest's steering claimed it; a hard allowance, and sooner if all have (579d90d) | 627; 1,041 to 1,054 | Not measured apart | 1,096 to 1,117 |
| Passed means bytes read; a hard allowance of 256 a guest (d0af975) | 565; 972 to 1,010 | 550; 1,240 | 1,051 |
| **Bytes read, and the last guest has read a fifth** | 644 to 696; 918 to 941 | 780; 919 | 1,089 |
| The last guest has read 45% | 692 to 744; 894 to 920 | 858; 929, with wider read-ahead | 1,131 |

- **Claims were a wrong guess.** Steering claims a piece long before the guest has finished with it. With 40 hosts on 32 cores that build lost: `blind` 14.7, 14.5, 14.7 against 13.5, 13.7,
  and `private` 13.4, 13.2, 13.5 against 12.9, 12.6, 12.8. The 8 cores had hidden the loss, because their memory is dear.
- **A hard allowance punishes the hosts that end the storm,** whose guests boot in opposite orders.
- **Decoding the hot set on arrival, within the allowance** (579d90d): `private` on 32 cores 12.9, 12.9, 13.5 against 13.4, 13.2, 13.5, and with 3 hosts 5.21, 4.99 against 5.06, 5.04.
  That is 2% at best, for a third kind of expected piece, so it went.
- **The 16 MiB ahead, by itself:** with 3 hosts on 8 cores, the median boot was 4.87, 4.82 against 5.02, 5.07, and the 99th percentile of reads 1.5 ms against 3.3. With 10 hosts,
  one pair lost, 14.3 against 12.8, but the faster run began on memory that was still backed.
- **Not lingering** was not tried. On tmpfs it only moves those bytes out of the node's count, and on a disk it delays guests' flushes.

## The result

| | bd3661c | Now | Aim |
|---|---|---|---|
| Ten runs of `blind` on a new VM, 32 cores | 26.6, 13.5, 13.7 on another VM: 1.94 | 21.6, 15.1, 15.8, 14.7, 15.8, 15.7, 15.8, 15.3, 15.1, 14.7: 1.39 | 1.5: met |
| Peak in `same` after 5 idle seconds, 8 cores, MB | 1,690, 1,692, 1,689 | 1,094, 1,086, 1,087: 0.64 | 0.6: missed |
| Its slowest boot | 7.76, 6.83, 7.86 | 7.24, 6.98, 6.68 | No slower: met |
| Peak in `same` with no idle time, 32 cores, one run each | 1,356 | 1,084: 0.80 | 0.6: missed |
| Its slowest boot | 10.0 | 10.6 | No slower: missed in this pair |
| `warm` on 8 cores, one run each, with that day's other changes: peak; slowest boot | 2,885; 4.78 | 1,261; 4.41 | |

The first run still pays 5.7 CPU-s a host for its memory, where bd3661c paid 10. A host that charges twice as much for a page would break the first aim.
Ten later runs of the shorter `same` [missed it](dense-hosts.md#the-targets), at 1.98.

**The floor of the peak** is 370 MB of lingering pieces, about 100 of program and heap, and what one guest has read and the other has not. For the worst pair that is about 600,
which makes 1,070. Less is possible only by decoding twice.

## The last guest must read more

`same` later took 12.1 s against bd3661c's 11.2, with 7% more processor time. Hosts of one storm that ran without probation used [3 to 4% less](batches.md#other-designs), so decoding twice was about half of that.
These are counts from four hosts, one run each: MiB decoded on the mean host, and the largest peak in MB.

| The last guest has read | `same` | `blind` |
|---|---|---|
| A fifth | 766; 1,128 | 866; 1,345 |
| **Three fifths (f456ba7e)** | 737; 1,173 | 817; 1,377 |
| No slab is given up | 728; 1,276 | 778; 1,517 |

With that and the day's other changes, `same` is [level with bd3661c](slow-start.md#the-result), at 0.84 of its peak.
