# One pool of workers serves every NBD connection

This overturns how [nbd-server.md](nbd-server.md) waits for a request, and the finding of [dense-hosts.md](dense-hosts.md) that shared threads gain nothing.

"8 cores" is a part of an AMD VM whose other cores were busy, where runs of one build differ by 15%. There, 32 guests replay recorded boots on one empty host, and think for about 3 s.
"32 cores" is a VM that ran nothing else, with the standard dense storm: four hosts of 32 guests. Times are the slowest boot in seconds. No byte was wrong.

## The floor

A throwaway server answered reads from a copy of the image in huge pages, and discarded writes. On 8 cores:

| It waits in | Slowest boot | Its CPU-s | Median read, µs |
|---|---|---|---|
| Go's poller, with a goroutine for each connection, as the node did | 5.48, 5.13, 5.06, 5.20 | 11.3, not read, 10.2, 10.6 | 108 to 136 |
| Four threads, each in its own `epoll_wait` | 4.74, 4.47, 4.64 | Not read, 5.3, 5.7 | 58 to 69 |
| Two such threads | 4.52, 4.53 | 4.6, 4.6 | 63, 65 |
| Four, and it copies replies instead of splicing them | 4.77 | Not read | 79 |

So Go's poller doubles the cost of a server that does nothing else. The guests took 17 to 19 CPU-s throughout. In the node, `perf` gave 22% to Go's scheduler and 12% to reading requests, with a read that fails after most of them.

## The design

Up to half of the runtime's threads are workers, which wait in one epoll set without telling Go's scheduler. The kernel wakes the worker that slept last, and a busy one takes the next request without sleeping.
Events are one-shot, so whoever gets one owns the connection. To serve a write or a miss, a worker arms the connection again and does the work itself, while the others go on.
The earlier shared threads answered only lent reads, and woke the connection's goroutine for the rest. A sixth of a boot's requests are writes and flushes, which may be why they gained so little.

The pool replaced both kinds of socket. `disk/await/doc.go` has its states.

| 8 cores, in turn | Slowest boot | Node's CPU-s |
|---|---|---|
| Before | 6.56, 6.21 | 18.5, 18.5 |
| The pool | 5.12, and 5.48 under `perf` | 12.5, 13.5 |
| *Later:* that, and headers by reference (0933963) | 6.10, 5.65, 5.82 | 17.4, 15.5, 14.1 |
| And short replies by reference, one lock for a read's pieces, and bits for the pieces seen (c71ca22) | 5.33, 5.63, 5.18 | 12.8, 14.9, 11.7 |
| *Two guests:* before | 3.82, 3.87, 3.82 | 2.5, 2.7, 2.6 |
| The pool | 3.86, 3.84, 3.96 | 2.6, 2.6, 3.2 |
| *Two guests and one thread, as on a crowded node:* before | 5.55, 5.23 | 3.6, 3.5 |
| The pool | 5.62, 5.93 | 3.9, 4.8 |

**The last row is a loss.** With no thread to spare, Go's poller starts a worker for each request. A parked worker might mend that, and was not tried.

Three of the small changes were not timed alone. In profiles, writing the header to the pipe had been 2.6% of the node, and noting the pieces that a guest has read went from 7.8% to 5.6%.
The header now lies in a mapping that is written only once, so it joins the data's `vmsplice`. Borrowing together also ended a miscount: a read that missed a later piece had counted its earlier ones as read
up to three times, which [probation](probation.md) takes for guests that have passed.

`warm` with 40 hosts was compared only on a VM whose own host withheld 340 to 1,800 CPU-s a run. It took 11.9, 11.0 and 8.7 s with the pool, against one run that timed out, 15.5 and 8.7. That shows no large loss, and no more.

## What else was tried

The switches are in d2498ad. These took turns on 32 cores:

| Design | Slowest boot | Daemons' CPU-s | Kept |
|---|---|---|---|
| The pool, whose default is four workers for eight threads | 7.68, 7.12, 7.40 | 79, 72, 75 | |
| Eight workers and twelve threads | 9.22, 7.66, 8.44 | 109, 89, 99 | No |
| Replies under 32 KiB by reference too | 7.61, 7.05, 7.15 | 78, 71, 73 | Yes |
| The kernel's usual turns | 7.56, 6.97, 7.25 | 76, 69, 73 | No: [short turns](awake.md#busy-processors) gain far more beside guests that compute |

I took the loss with eight workers for contention in the one epoll set, and divided the connections among several pools. That gained nothing. On 8 cores, two pools took 5.81, 5.72 and 5.20 s,
and four 6.39, 5.70 and 5.34, against 6.10, 5.65 and 5.82. In one disturbed pair on 32 cores, two took 8.73 against 8.19. One pool of two workers took 6.89 on 8 cores, and of three 6.11, against 5.12.

## The targets

60eb27b took turns with bd3661c. The rows on 8 cores of the quiet VM ran side by side, on different cores.

| | Cores | Now | bd3661c | Ratio | Aim |
|---|---|---|---|---|---|
| Dense storm | 32 | 7.25, 6.86, 7.05 | 9.43, 8.07, 8.67 | 0.81 | 0.8: just missed |
| Its daemons' CPU-s | | 75, 69, 71 | 142, 118, 131 | 0.55 | 0.6: met |
| `bench/dense.sh 200 0.3 --warm` | 8, quiet VM | 7.95, 8.42, 7.87 | 10.26, 9.44, 10.28 | 0.77 | 0.55: missed |
| Its node's CPU-s | | 22.8, 23.9, 22.9 | 40.9, 36.7, 41.4 | 0.56 | |
| The same boots, where local disks took 13.7 | 8 | 6.71 | 10.97, 8.82 | | No slower than local disks: met |
| `bench/mixed`, rounds 2 and 3 | 8 | 3.68, 3.73; 3.41, 3.46; 2.79, 2.70 | 4.74, 4.67; 5.21, 5.27; 4.23, 3.96 | 0.70 | 0.6: missed |
| Their CPU-s | | 14.5, 14.7; 14.6, 14.8; 11.8, 11.3 | 24.3, 23.3; 24.7, 24.3; 21.4, 20.2 | 0.59 | 0.5: missed |
| Its release beside scanning jobs | | 2.72, 2.66, 2.26 | 4.34, 4.54, 3.31 | 0.63 | 0.6: missed |
| Its CPU-s | | 10.4, 10.7, 8.6 | 22.0, 22.0, 16.5 | 0.49 | 0.5: met |

[queued-requests.md](queued-requests.md#three-alternating-runs) and [command-start.md](command-start.md#the-floor-of-this-program) have their rows.

**The dense storm.** On 8 cores the node takes 5.2 to 5.6 s where the floor is 4.5, and the floor fetches, decodes and stores nothing. On 32 cores the guests now use more than the nodes: 97 CPU-s against 70.
No one part is large any more:

| Part of the node's time | Share |
|---|---|
| `vmsplice` and `splice` | 20% |
| Fetching, checking and decoding each piece once | 13% |
| The first touch of memory | 9% |
| Writes and flushes, on tmpfs | 16% |
| `epoll_wait`, and arming again | 12% |
| Reading requests | 10% |
| Noting what was read, and steering | 6% |
| Finding and lending pieces | 4% |

**200 guests.** The floor was measured with other boots than the script's: the first 30% of the recorded ones. The server that does nothing took 5.62 s and 9.4 CPU-s, beside the guests' 29. An empty node took 8.99 s and 24.9,
with its 200 attaches, and 8.59 and 24.4 with two pools. The pool does not clearly beat the designs in [dense-hosts.md](dense-hosts.md#what-was-tried) here. With that many guests the threads seldom sleep, so there were probably few wake-ups to save.

**Mixed work.** [little-memory.md](little-memory.md#the-floor) has the floor, which is decoding. Over a whole run, zstd was 31% of the node, copying replies 9%, reading the cache 7%, and growing new goroutines' stacks 4%.
These are rounds 2 and 3 of three runs, with four farms side by side on 32 cores:

| Who decodes a read's pieces | Slowest boot | CPU-s | Kept |
|---|---|---|---|
| A goroutine for each | 4.07 to 4.39 | 18.0 to 19.7 | |
| The caller takes the last, and the others grow their stacks at once | 3.77 to 4.37 | 16.1 to 19.2 | The first half |
| The caller takes all, in turn | 4.04 to 4.53 | 16.8 to 18.7 | No |
| That, with twelve threads and three workers | 4.09 to 5.01 | 16.2 to 20.3 | No |

## Not done

vhost-user-blk still has a goroutine for each connection, and uses Go's poller on a dense host.
