# A dense host runs few threads

**Overturned in part:** NBD connections now share [a pool of workers](worker-pool.md).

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
