# A dense host runs few threads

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

The node now follows the processors that it keeps busy, once its disks exceed half of the cores. It starts from four threads, and looks five times a second, so it needs
about a second to reach 20.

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

## Not measured

Hosts with more than 8 cores, dense hosts over vhost-user-blk, overlays on a real disk, and detaching. The slowest attach of the 32 took 0.1 s.
A connection that got a dedicated thread before the host became dense keeps waiting outside Go's poller.
