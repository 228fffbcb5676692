# Serving NBD with no hand-off

**Overturned in part:** [a pool of workers](worker-pool.md) now waits for the requests.

## The problem

A recorded boot makes about 12,000 requests, one at a time, and round trips are half of a boot from local disk. In a
storm the cores are full, so CPU per request matters as much as latency. Yet a read can stall for seconds on the
network, a flush on the disk, and QEMU keeps 16 requests in flight, which must not wait for each other.

All figures come from one 32-core AMD EPYC virtual machine (Linux 7.3, Go 1.26.8) that was busy with other work, at load
averages of 20 to 87. A wake-up there costs tens of microseconds. Compare figures only within a table, and trust CPU
times more than round trips. The disk was `pread` on a file in the page cache, not the real overlay and cache. The
load generator was a throwaway program.

## Who serves a request that may block

A goroutine for each request costs a second thread's wake-up every time. Serving inline under a watchdog timer can
wake a thread too, to make it notice the timer, and delays the next request by the timer's length. Neither was built.

Instead the reader serves the request itself, with the socket armed in a one-shot epoll set. That costs two `epoll_ctl`
calls and wakes nobody, unless another request really arrives; then a watcher starts a new reader. The same alarm
reports a hang-up, which cancels stalled reads even when the connection's memory budget has stopped the reader.

## How to wait for a request

Each server process had two guests replaying recorded boots at depth 1, with pauses capped at 2 ms and writes discarded
(nbdkit stored them, on tmpfs). One server got whole boots; forty got 1,500 requests from each guest, so their CPU
includes noticeable start-up. Microseconds per request, medians of three alternating runs:

| Way to wait | 1 server: CPU | Round trip | 40 servers: CPU | Round trip (range) |
|---|---|---|---|---|
| Blocking `read` | 204 | 214 | 190 | 274 (272–379) |
| `poll`, then `read` | 200 | 161 | 176 | 332 (272–361) |
| Blocking `read`, yielding every 4 ms | 108 | 176 | 101 | 268 (240–313) |
| **`poll`, then `read`, yielding every 4 ms** | **96** | **169** | **97** | 363 (232–437) |
| Go's network poller | 156 | 197 | 172 | 286 (273–366) |
| The same, with raw system calls | 158 | 213 | 168 | 279 (268–285) |
| The same, through an epoll set for input alone | 160 | 228 | not run | |
| nbdkit, file plugin under the cow filter | 190 | 253 | 170 | 315 (313–348) |

- A plain blocking thread, the obvious choice, uses more CPU than the poller. The runtime's source (`retake` in
  `proc.go`) suggested why: a goroutine that only makes system calls is never rescheduled, so after 10 ms the monitor
  thread takes its P, and after each such success goes back to waking every 20 µs. One `runtime.Gosched` every 4 ms
  prevents that, and halved the CPU time.
- `poll` adds a system call and still saves 4 to 11% of the CPU. The likely reason is that a thread asleep in `read` on
  a Unix socket is also woken when the client drains a reply. With 40 servers the round trips overlap too much to rank,
  and blocking `read` with the yield may be as good there. CPU decided.
- Raw system calls, meant to let the monitor thread sleep, and hiding write-readiness from the poller gained nothing.
- A thread in `poll` keeps its P until the monitor notices. With `GOMAXPROCS=1` (client and server) and two guests the
  ranking flips: 206 µs of CPU and a 260 µs round trip, against the poller's 136 and 225. So only `GOMAXPROCS / 2`
  connections wait on threads, and the rest use the poller. The half is a judgement, not a measured optimum.

The losers are in the commit "Try other ways to wait for NBD requests" (6e4ba27), chosen by `SWARMBOOT_NBD_WAIT`.

## Against nbdkit

fio's nbd engine on a 256 MiB file in tmpfs; thousands of requests a second, medians of three alternating 0.7 s runs.
Writes here are a bare `pwrite`, while nbdkit keeps an overlay, so those rows bound only the server's own cost.

| Load | Depth | This server | nbdkit file + cow |
|---|---|---|---|
| Read 4 KiB | 1 | 9.7 | 7.9 |
| Read 4 KiB | 16 | 84.2 | 35.9 |
| Read 128 KiB | 1 | 5.4 | 5.3 |
| Read 128 KiB | 16 | 12.0 | 8.4 |
| Write 4 KiB | 1 | 13.8 | 8.2 |
| Write 4 KiB | 16 | 63.4 | 20.9 |
| Write 128 KiB | 1 | 5.5 | 4.7 |
| Write 128 KiB | 16 | 7.8 | 10.1 |

The last row is a loss. The first guess was that large writes empty the input buffer, so that the reader keeps stepping
away and being replaced. Asking the socket for waiting input first (`SIOCINQ`) changed nothing beyond noise (8.1), and
was dropped. With writes discarded, the server does 12.0 without that check and 12.2 with it, and nbdkit's null plugin
12.1: the gap lies in the writes to the one file, not in the protocol path.

## The client

It has no goroutine of its own. A waiting caller reads replies, for the others too, until its own arrives, and then
passes the turn on, so one request at a time involves no hand-off. It uses Go's poller, the winner with one P.
`BenchmarkRead` shows no allocation per read in client and server together.
