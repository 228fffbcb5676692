# A dense host runs few threads

**Overturned in part:** NBD connections now share [a pool of workers](worker-pool.md).

[The targets](#the-targets) has every aim for dense hosts, memory and a command's start, with its latest figures, its floor and the designs tried.

## The problem

The node ran two threads for each disk, up to eight a core, which was tuned for two guests a host. With 200 guests on 8 cores, most of its waiting was for Go's
scheduler. Each request also took that scheduler's lock, through `runtime.GOMAXPROCS(0)`, to learn how long it might wait on its own thread.

All figures are from 8 cores of an AMD VM whose other cores were busy, so runs of one build differ by up to a third. Guests share those 8 cores. No byte was wrong.

- **32 guests** replay recorded boots of a rebuilt release on one empty host, at 10 Gb/s. They think for up to 3.09 s.
- **200 guests** are `bench/dense.sh 200 0.3 --warm`. They think for 3.3 s.

## What was tried

Every run is listed. The rows from the third on have other changes of the same day too, and took turns with each other.

| Design | 32 guests: slowest boot, s | Node's CPU-s | 200 guests: slowest boot, s | Node's CPU-s |
|---|---|---|---|---|
| bd3661c | 5.44, 6.07, 6.47 | 18.4, 21.7, 22.5 | 10.79, 9.16 | 41.9, 36.3 |
| A thread for each core, none dedicated, and their number cached | 5.11 | 13.8 | 7.17 | 23.4 |
| The same, later | 6.38, 5.59, 5.26 | 18.9, 16.0, 14.1 | 7.69 | 27.2 |
| Four shared threads that wait for all connections | 5.62, 5.06 | 13.7, 12.1 | 7.18 | 21.2 |
| `GOMAXPROCS=4` | 5.32 | 13.5 | | |
| **A quarter more threads than are busy, and one** | **5.15, 5.20** | **12.2, 12.5** | **6.57, 7.25** | **19.4, 21.5** |
| That, with half of them shared | 5.69 | 12.9 | | |
| A local file, with a server for each guest | | | 10.79 | 48.9 |

**Shared threads** (256f177, with `SB_LANES=1`) each waited in their own `epoll`, and answered lent reads without waking the connection's goroutine. That saves a failed `read`
and a pass through Go's scheduler for each request, and I expected it to win. It did cut a quarter of the processor time, but the control with four ordinary threads
gained as much. So the cost was probably not the poller, but the idle threads that each request woke. With two shared threads, requests queued. They were taken out.

The row in bold won here, and [lost on 32 cores](#four-nodes-on-one-machine).

Fewer guests, with the same script and one run each:

| Guests | bd3661c: slowest boot, s | CPU-s | Now | CPU-s |
|---|---|---|---|---|
| 64 | 5.13 | 21.8 | 4.04 | 11.5 |
| 16 | 3.73 | 5.7 | 3.86 | 5.3 |
| 6 | 3.62 | 3.0 | 3.62 | 2.7 |

## Where the time goes

This is `perf` on 32 guests, with a thread for each core:

| Part of the node's time | Share |
|---|---|
| Decoding each piece once, of which two thirds are the first touch of memory | 17% |
| Go's scheduler | 17% |
| Sending replies, mostly by `splice` | 16% |
| Reading requests | 11% |
| Recording the boot and following its plan | 7% |
| Finding and lending pieces | 6% |
| Writes and flushes, on tmpfs | 7% |
| Links | 4% |

Sending and reading are the floor of NBD: about 4 CPU-s for these 301,000 reads. Getting and decoding the boot adds about 3, so the node is at about 1.8 times its floor.
The guests use as much time as the node. Two guests on a warm host need about 4.0 s for the same boots, which bounds what is left to gain.

## Four nodes on one machine

The standard dense storm has four hosts of 32 guests, which share 32 cores. Each design took turns with bd3661c.

| Threads | Slowest boot, s | bd3661c | All nodes' CPU-s | bd3661c |
|---|---|---|---|---|
| A quarter more than are busy, from four (00cab64) | 11.85, 10.53, 11.87 | 10.71, 8.40, 8.77 | 97, 86, 98 | 156, 128, 134 |
| One for each core (eb01822) | 9.16, 9.96, 10.32 | 9.05, 8.92, 8.75 | 128, 142, 146 | 139, 135, 132 |

With the first, the median boot was 2.6 s ahead of the slowest. The likely cause is a trap: on contended cores four threads never look like more than three busy ones, so that node never got a fifth.
With the second, each node has eight times the threads that it can run, which was bd3661c's own fault. Then, on 28 cores with 28 guests a host:

| Threads | Slowest boot, s | CPU-s |
|---|---|---|
| bd3661c | 7.33, 7.42 | 105, 107 |
| One for each core | 7.87, 8.00 | 107, 109 |
| Twice as many as are busy, from four | 7.78, 7.67 | 88, 84 |
| **Twice as many as are busy, from eight** (kept) | **6.72, 7.00, 7.22** | **78, 83, 85** |

On 8 cores that is a thread for each core, so it gives up what the first table's row in bold had gained there. Counting the threads' wait for a processor as work might get both, and was not tried.

## Not measured

A host that has more than 8 cores to itself, dense hosts over vhost-user-blk, overlays on a real disk, and detaching. The slowest attach of the 32 took 0.1 s.
A connection that got a dedicated thread before the host became dense keeps waiting outside Go's poller.

## The targets

Times are the slowest boot in seconds, and ratios are of medians. Builds took turns unless a row says otherwise. "32 cores" is a VM that ran nothing else, and "8 cores" a part of a busy one.
"Now" is 6c2e9a45, and "earlier" is [60eb27b](worker-pool.md#the-targets), which serves guests in the same way. No byte was wrong.

| Aim | Now | bd3661c | Result | Measured floor | Designs tried |
|---|---|---|---|---|---|
| Dense storm, 32 cores: 0.8 | 6.92, 7.00. Earlier 7.25, 6.86, 7.05 | 8.18, 8.32. Earlier 9.43, 8.07, 8.67 | 0.84 and 0.81: **missed** | `bench/bare`, in one run between those: 6.11, or 0.74 | Shared threads (256f177); threads by load (00cab64) or by core (eb01822); the pool, with more workers or several pools (d2498ad); edge events and shared pipes (3d48d7aa) |
| Its daemons' CPU-s: 0.6 | 69.6, 69.6. Earlier 75, 69, 71 | 122, 125. Earlier 142, 118, 131 | 0.56 and 0.55: met | | |
| 200 guests, 8 cores: 0.55 | 9.27, 8.66. At 61b59f51, 7.22. Earlier, on a quiet VM, 7.95, 8.42, 7.87 | 9.60, 9.27. Then 11.36. Earlier 10.26, 9.44, 10.28 | 0.95, 0.64 and 0.77: **missed** | `bench/bare` on the same boots, in turn: 6.17, 6.47, or 0.67 | Shared threads (256f177); threads by load (00cab64); one pool or two (d2498ad) |
| No slower than local disks | Earlier 6.71, where local disks took 13.7 | 10.97, 8.82 | Met, in one run | | |
| Mixed work, rounds 2 and 3, 8 cores: 0.6 | 3.29, 3.32; 2.46, 2.58; 3.53, 3.45 | 4.48, 4.50; 4.54, 4.80; 4.38, 4.62 | 0.73: **missed** | [Timed before](little-memory.md): local disks took 2.2 against 4.3, or 0.51. With 4 GiB, so that nothing is decoded twice, 2.1 to 2.3 on 16 busy cores | Free lists, and no decoding ahead while thrashing (both kept); who decodes a read's pieces (d2498ad); in turn only when contended, and one worker (3d48d7aa) |
| Its CPU-s: 0.5 | 13.9, 13.7; 10.6, 10.7; 15.5, 14.8 | 22.9, 22.8; 21.9, 23.7; 22.4, 23.3 | 0.60: **missed** | Local disks 6, or 0.27. With 4 GiB, 10 to 11.6 | The same |
| Its release beside scanning jobs: 0.6; 0.5 | 2.97, 2.02, 2.48; 11.7, 7.9, 10.1 | 3.76, 3.92, 3.69; 18.6, 19.5, 18.8 | 0.66; 0.54: **missed** | Not timed apart | The same |
| MB that a host fetches with 100 images: 2 | At 61b59f51, 65, 64, 65, 65, 65. With no placement, 47 each time | 581, 579, 583, side by side | 1.38: met | | |
| With no slower boot | 1.46, 3.91, 0.25, 0.30, 0.20. With no placement 1.12, 1.78, 0.28, 2.53, 0.38 | 0.93, 0.44, 0.34 | No loss shows, but other work saturated the cores | | |
| Processor ms of `attach`, 8 cores: a third | 13.6, 12.0, 13.6 | 20.6, 19.0, 21.2 | 0.66, and `run` 0.75: **missed** | This program, ending at the first line of `main`: 8.3, 7.3, 6.0 against 21.4, 22.7, 18.9, or 0.34 | One command's parser (f35fb8f); late regular expressions (d7ccbc7); one processor from the start (c7ac427); a second program (3d48d7aa) |
| A node's peak MB in `same`, 32 cores: 0.6 | 1,141 to 1,160 in ten runs | 1,356, in one run on another day | 0.85: **missed** | With decoded pieces held to 256 MiB, on 8 cores: 872, 876, or 0.64 | [Probation](probation.md) by claims (579d90d), by a hard allowance (d0af975) and by bytes read (f456ba7e); no lingering (3d48d7aa) |
| With no slower boot | At d36a67fb, 9.80, 9.75, 9.50 | 9.72, 9.77, 9.56 | 1.00: met | | |
| The worst of ten runs on a new VM, over their median: 1.5 | `same`: 19.77, 10.49, 10.06, 9.96, 10.10, 10.21, 9.95, 9.66, 9.93, 9.57 | Three runs of `blind`: 1.94 | 1.98: **missed.** Ten of the longer `blind` had given 1.39 | The first run cost 466 CPU-s and the others 202 to 218. The difference alone is 8.0 s of all 32 cores, or 1.8 | [Credit for memory](ready-memory.md) (2c378c4); touching it while idle (b97f1ab); probation (f456ba7e) |
| Thousands of reads a second at depth 32: 4 times | Earlier 40.6, 34.3, 41.5 | 7.5, 7.4, 7.7 | 5.4: met | | |
| Writes: level with qemu-nbd's 31 to 35 | Earlier 73.0, 70.2, 77.1 | 30.9, 28.0, 33.0 | Met | | |

**The bare server** (2347e39c) answers from a copy of the image that is in memory before the clock starts, and fetches, checks, decodes and stores nothing. It leaves an eighth of the dense storm to gain,
and itself misses the aim for 200 guests. Mixed work is the only row whose timed floor is well below its aim. Those floors decode nothing twice, though, which [no policy can do](little-memory.md#the-floor) on that budget.

**200 guests varied more than any design has gained,** from 0.64 to 0.95 within an hour. The two builds did not take turns, so a loss between them is not ruled out. The dense storm on the quiet VM shows none.

**The aim for a new VM was met only because `blind` is long.** The first run's extra cost is about the same in both storms: 6.4 CPU-s a host here, and 5.7 there. [A profile](probation.md#the-problem) put it down to the first touch of memory.
These hosts had no idle time in which to touch theirs. By proportion, 1.5 would need a node of 0.6 GB.

## The last trials

None was kept. A new profile of 32 guests had nothing above a sixth: sending replies 17%, writes and flushes 9%, waiting 11%, reading requests 9%, the first touch of memory 7%, decoding 6%,
noting reads 6%, and arming connections again 3%. The switches are in 3d48d7aa, and all runs took turns on 8 cores.

| Load | Design | Slowest boot, s | Node's CPU-s | Peak, MB |
|---|---|---|---|---|
| 32 guests | As it is | 5.32, 5.55, 5.33 | 12.8, 13.5, 12.7 | |
| | Edge events, which save an `epoll_ctl` a request | 5.15, 5.52, 5.38 | 12.2, 13.9, 13.1 | |
| | Eight pipes for all connections | 5.42, 5.49, 5.71 | 12.9, 13.4, 14.4 | |
| Mixed, rounds 2 and 3 | As it is | 3.68, 3.51; 3.32, 3.39 | 15.4, 14.7; 13.3, 13.9 | |
| | A read decodes its cached pieces in turn while processors are contended | 3.26, 3.09; 3.41, 3.12 | 13.9, 13.3; 14.6, 13.2 | |
| | One worker, to leave more threads for decoding | 4.57, 4.68; 4.32, 4.26 | 15.6, 15.8; 15.6, 15.0 | |
| `same`, 10 hosts; CPU-s of all | As it is. Its first run had the dearest memory | 24.2, 10.9 | 115, 64 | 1,079, 1,143 |
| | No piece lingers | 9.5, 10.0 | 55, 59 | 802, 784 |
| | Decoded pieces are held to 256 MiB | 10.8, 8.9 | 63, 50 | 872, 876 |
| 48 guests with private reads, 6 GiB image, empty host | As it is | 10.66, 9.49, 8.27 | 37.1, 33.6, 28.2 | 4,065 to 4,071 |
| | Strays (191f4cca) | 10.27, 11.04, 9.78 | 35.5, 38.0, 33.3 | 3,290 to 3,297 |
| The same on a warm host | As it is | 7.88, 8.74, 7.10 | 25.8, 28.0, 22.3 | 4,228 to 4,279 |
| | Strays | 8.47, 7.79 | 27.7, 24.6 | 3,228, 3,258 |

- **Decoding in turn** gains perhaps 7%. But a slow cache disk, or a long queue for a turn, would then delay a read's requests to peers by up to 450 ms of its 2 s.
- **No lingering** would meet the aim for the peak, at 0.58. But these hosts keep their caches on tmpfs, so the same bytes only leave the node's count. On a disk it [slows the boots](linger.md).
- **256 MiB of decoded pieces** looks free here. Dear memory hid the loss of [a larger hard allowance](probation.md#options) in the same way, and this one was not run on 32 cores.
- **Strays.** On a real host with 53 guests, the first touch of memory was 11% of the node. Probation frees nothing there, so every private read stays. Pieces that nobody expected therefore got 64 MiB of their own to turn over in.
  I expected a tenth less processor time, and got a fifth less memory and no faster boot. On so small an image private reads often meet, and are then decoded twice. It deserves another trial with 80 GB.
- **A second program** that only attaches, with no flags, config file, log or `net/http`, took 6.0, 4.1 and 3.1 ms, or 0.19, in the series in which `swarmboot attach` took 12.7, 12.9 and 10.6. An empty Go program took 2.9, 1.8 and 1.7.
  So a third is possible, but not for the one file that users install. Nearly half of the samples in that one are in packages' initialisers, and a sixth in `main`.
- **Eviction by the readers still to come** was only modelled, on the mixed boots. With a shelf for each image, and age divided by those readers, 310 MiB decoded 4.33 GB a round against 4.62.

## The floor on a new VM, timed

On a new VM, nine runs of `same` from local disks took 11.78, 8.20, 8.01, 8.23, 8.22, 8.04, 7.66, 7.68 and 7.64 s. So the worst is 1.47 times the median with no swarm at all, against an aim of 1.5.

Three more pairs at 2fa94537 gave 7.99, 8.44 and 8.21 s for the dense storm, against 10.05, 9.44 and 9.55 (0.86), with 0.59 of the CPU-s. A node's peak in `same` was 1,137, 1,145 and 1,152 MB, in turn with 1,354, 1,359 and 1,358 (0.84).
