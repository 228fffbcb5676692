# What a request costs, and where its round trip goes

This narrows [awake.md](awake.md) to machines with few idle processors, and moves vhost-user-blk onto [the pool of workers](worker-pool.md). **The aims for dense hosts and for one more job were missed,**
and this entry says why.

"Quiet" is a 32-core AMD VM that ran nothing else. "Busy" is four cores of such a VM whose other cores were overloaded.
Both kernels pack the threads of a lightly loaded machine onto few cores, and do not poll before a processor halts (`haltpoll.guest_halt_poll_ns=0`). No byte was wrong.

## Why a large, idle machine is slow

A warm job thinks for 3.1 s and took 5.8 on 32 cores, where a local disk behind nbdkit took as long. One warm node served recorded boots on the quiet VM. Each row is one run,
and gives the slowest guest's waits in ms.

| Guests | Cores | The node | Reads | Writes | Flushes | Idle spinning, CPU-s |
|---|---|---|---|---|---|---|
| 1 | 32 | Keeps processors awake | 794 | 281 | 347 | 134 |
| 1 | 32 | Lets them sleep | 747 | 250 | 326 | 0 |
| 1 | 32 | Polls for 50 µs; for 200 µs | 1,107; 1,472 | 256; 333 | 273; 332 | 0 |
| 1 | 1 | Lets them sleep | 870 | 216 | 346 | 0 |
| 8 | 32 | Keeps processors awake | 2,047 | 439 | 597 | 170 |
| 8 | 32 | Lets them sleep | 2,168 | 448 | 490 | 0 |
| 8 | 32 | Polls for 200 µs, with one worker | 2,710 | 598 | 521 | 0 |

A lone guest on 32 cores is as quick as on one, at about 70 µs a read, so the kernel very probably runs it on its node's core. With eight guests a read takes 200 µs.
Pinning one guest and its node to different cores of the busy VM gave the same: 1,816 ms in place of 808. **The time goes in crossing between cores,** and the machine's size only decides whether a request must.
This is one such read of 108 KiB, from the scheduler's and the system calls' tracepoints, which themselves add some:

| Part | µs |
|---|---|
| The guest's write, which sends an interrupt to the node's core | 15 |
| Until the worker runs | 37 |
| **The node:** reading the request, finding the pieces, and passing their pages | **28** |
| Until the guest's thread runs | 27 |
| Its runtime, and copying the reply | 19 |

So a node that took no time would save under a quarter. A real guest pays more, since QEMU's threads wake too: a Linux guest under emulation takes 150 to 500 µs for a read, of which the node computes for 15 to 60.

### What did not shorten it

- **Polling** was slower in every row. A thread that polls keeps its core, so the guest cannot be run there. The judge's `steady` agreed: a median job took 6.46 s against 5.98. It was a throwaway patch, much like e8a0ccb.
- **Replying from the idle class** (3a1dbfb1). The kernel takes the core of such a thread for free, so it should wake the guest there. Eight guests waited 2,370 and 2,470 ms for reads, against 2,178 and 2,491,
  and the node took a fifth more processor time. Whether the guests moved was not checked.
- **Pinning a worker to its guest's core** was not built. A Unix socket does not say where its peer ran, and `/proc` does not say which of a process's threads sent a request.

## Keeping processors awake

On the quiet VM it gained nothing, by the table above, and cost 134 CPU-s for one boot. I meant to take it out. **That was a wrong guess,** which a real guest showed. On the busy VM, a Linux guest read 64 KiB at a time,
with the limit held and not held by turns:

| Reads a second | Processors sleep | They are kept awake |
|---|---|---|
| NBD | 2,581, 779, 2,023 | 4,345, 1,764, 4,443 |
| vhost-user-blk | 563, 1,630, 3,007 | 3,957, 3,183, 6,600 |

Why the two VMs differ is not known. A crowded host may give a halted processor's core to someone else, but the busy VM reported hardly any stolen time.

The gain follows the requests, and the cost follows the idle processors. With up to eight of those, the rule is as it was: 500 requests a second. Each further one needs 500 more.
**The price is that a lone guest on a large, idle VM goes without,** whatever it would have gained there.

The first rule counted all of the machine's processors (c6ae665c). On the busy VM, fio's small writes then never came fast enough to be kept awake, and fell from 16,400 a second to 9,100.
Counting the idle ones gave 17,500 against 7247799c's 17,500. In that sitting, the medians of three short runs of the other seven unflushed loads of `bench/fio.sh` were 0.82 to 1.05 of 7247799c's, and every range overlapped.

A limit for single processors exists in `/sys`, but it outlives the process that set it, and the node does not know its guests' cores.
The kernel's own `guest_halt_poll_ns` should give the gain at a cost that follows the load. It was not tried, since it belongs to the machine's owner.

The judge's `steady` ran once in each row, in different sittings, so the rows compare only roughly. The last column is the whole run's, with its set-up, as the VM's host measured it.

| Build | Warm hosts: median, 99th percentile, s | Empty hosts | CPU-s |
|---|---|---|---|
| 7247799c, earlier | 5.85, 6.61 | 5.54, 6.99 | About 2,700 |
| Before these changes, with `--no-keep-awake` | 5.98, 7.19 | 5.50, 7.51 | 1,508 |
| Now, on a host that withheld 364 CPU-s | 7.49, 11.27 | 6.78, 12.45 | 1,844 |

The aims were 0.75 of the time and 0.4 of the processor time. Even with no limit at all, the latter is 0.56. The last row is too disturbed to show whether the new rule costs that storm any time.

## Dense hosts

`perf` on the busy VM, with 16 guests on one empty host, before these changes. The node took 8.6 CPU-s.

| Part | Share |
|---|---|
| Fetching, checking and decoding each piece once | 21% |
| The first touch of memory | 11% |
| `vmsplice` and `splice` | 14% |
| Reading requests | 9% |
| Writes and flushes, on tmpfs | 7% |
| `epoll_wait`, with its sleeps, and arming again | 10% |
| Noting what was read, and steering | 5% |
| **Finding and lending pieces** | **3%** |
| Go's scheduler, reading back writes, and the rest | 20% |

The first five rows are 62%, and any server on a socket needs them. The aim was half. A flat table could save at most the 3%, and would have to be kept in step with eviction, so it was not built.

**Steering once for a host** was kept (beb952a8). A piece that was prefetched for one guest is skipped for the others for half a second, and a guest that keeps to the plan needs no look-up in its map.
With twelve warm guests on the busy VM, the node took 7.3 and 7.0 CPU-s against 7.5 and 7.7. That build had the other changes of this entry too.

**Fewer and busier workers lost** (67665ea9). The pool began with two, and added one only while 86% of events were found without sleeping. This is the judge's `dense` on the quiet VM, whose host withheld 28 to 41 CPU-s in the first two rounds.
All but the first row also have the other changes since 0.6.0.

| Workers | Slowest boot, s | Daemons' CPU-s |
|---|---|---|
| 7247799c | 10.27, 9.03, 7.45 | 125, 90, 75 |
| **Half of the threads, as before** | **7.99, 7.69** | **81, 78** |
| By the work | 8.69, 8.77, 7.67 | 83, 88, 76 |
| Always two | 9.20, 7.97 | 78, 64 |

Two workers save up to a sixth of the processor time, and make the slowest boot 4 to 15% later. The machine sped up from round to round by more than the builds differ, so **no gain over 7247799c is shown.**
The guests' stand-ins took 104 to 127 CPU-s throughout.

## vhost-user-blk

A connection had a thread of its own while cores were plenty, and otherwise waited in Go's poller. Now its eventfds are in the pool's epoll set, edge-triggered, and a worker serves the rings.
That deleted the claiming of threads, and each connection's two epoll sets.

| On the busy VM, by turns | Before | In the pool |
|---|---|---|
| Twelve replayed boots: the node's CPU-s | 7.2, 8.0 | 7.0, 5.9 |
| The slowest of them, s | 8.3, 9.5 | 9.7, 7.7 |
| A Linux guest, 4 KiB reads a second, median of seven | 6,748 (6,123 to 7,606) | 6,603 (6,142 to 7,728) |
| The same at depth 16 | 14,934 (10,168 to 18,718) | 14,644 (10,589 to 18,481) |
| 4 KiB writes | 5,923 (4,826 to 7,836) | 6,238 (5,106 to 9,241) |

The first version put each connection's own epoll set into the pool's, and armed it for each request. That cost the Linux guest 7% of its reads. In a calmer sitting, its twelve boots took 6.1 and 6.1 CPU-s against 8.3 and 7.5.

A hypervisor that blocks its own interrupt's eventfd now holds a shared worker. The pool replaces such workers within 40 ms.
