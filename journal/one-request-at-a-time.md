# Why a guest that makes one request at a time became slower

[spare-threads.md](spare-threads.md#the-result) found two loads of fio slower than under 7247799c, and did not test why. The cause is [the rule that lets a large, idle machine sleep](round-trips.md#keeping-processors-awake).
**Two designs tried to win the speed back without the processor time. Both lost, so the loss stands.** They are in 2b224be0, behind environment variables, and cd2b2952 took them out.

All runs are on 32-core AMD VMs that ran nothing else, with the `haltpoll` driver and `guest_halt_poll_ns=0`.

| Variant | What it is |
|---|---|
| Old | 7247799c, which keeps processors awake from 500 requests a second |
| Old, asleep | That, with `--no-keep-awake` |
| New | 7f137526, which needs about 12,000 requests a second while 31 processors are idle |
| Old rule | New, but it needs only 500 again |
| Streaks | New, but 4,000 a second for 0.3 s is enough too |
| Pinned | New, but each worker stays on one core, in the idle class |

## The cause

A shortened `bench/fio.sh` gave each variant a fresh node, and ran the loads in the order of the columns, all at depth 1. The first pass reads the image once, and the others took 1 s.
There were three rounds, with the variants shuffled. Cells are thousands of requests a second, round by round.

| Variant | 4 KiB reads, not yet decoded | First pass, 128 KiB | 4 KiB reads | 4 KiB writes | 128 KiB writes |
|---|---|---|---|---|---|
| Old | 8.5, 9.5, 13.0 | 5.5, 5.4, 8.2 | 24.6, 25.3, 34.1 | 13.4, 13.3, 17.0 | 5.0, 5.3, 5.8 |
| Old, asleep | 6.5, 8.1, 8.7 | 4.4, 4.0, 4.6 | 17.3, 14.0, 19.0 | 11.3, 10.2, 11.8 | 2.7, 3.9, 5.0 |
| **New** | 7.8, 7.8, 8.5 | 5.2, 4.1, 4.8 | 25.0, 21.9, 32.9 | 14.4, 12.6, 18.7 | 4.1, 4.2, 5.2 |
| Old rule | 9.4, 8.8, 15.3 | 5.1, 5.2, 9.7 | 24.5, 24.3, 36.6 | 15.0, 12.2, 19.2 | 4.8, 5.1, 6.0 |
| Streaks | 7.0, 7.8, 10.0 | 3.7, 4.0, 5.5 | 23.5, 26.2, 26.8 | 12.2, 14.8, 16.8 | 2.7, 4.8, 5.2 |
| Pinned | 8.0, 11.3, 12.0 | 5.4, 5.7, 7.4 | 32.5, 21.9, 33.8 | 12.4, 16.5, 16.1 | 5.6, 4.5, 5.3 |

These are the medians over the old build's:

| Variant | 4 KiB reads, not yet decoded | First pass | 4 KiB reads | 4 KiB writes | 128 KiB writes |
|---|---|---|---|---|---|
| Old, asleep | 0.85 | 0.80 | 0.69 | 0.85 | 0.74 |
| **New** | **0.82** | **0.87** | 0.99 | 1.07 | **0.80** |
| Old rule | 0.99 | 0.95 | 0.97 | 1.12 | 0.96 |
| Streaks | 0.82 | 0.74 | 1.03 | 1.10 | 0.90 |
| Pinned | 1.19 | 1.04 | 1.29 | 1.21 | 1.00 |

The rounds differ by more than a twentieth, so no single ratio is exact. But the pattern holds both ways: the old build loses as much when it sleeps, and the new one recovers under the old rule.
Only the loads under 12,000 requests a second are slow. **The workers were a wrong guess.** Their pool has hardly changed since 7247799c, and on four cores of a VM with no idle driver, the two builds were level.

The earlier 0.80 for 4 KiB reads, at 7,500 to 9,600 a second, matches the first column. Reads of decoded pieces are three times as fast, and have lost nothing.

## Boots

One warm node, with its data on tmpfs, served recorded boots under `run`. Cells are the slowest job's seconds in two rounds. The VM's host withheld 76 CPU-s in the first round, and 4 in the second.

| Variant | One guest | Eight guests |
|---|---|---|
| Old | 4.26, 3.91 | 7.21, 5.93 |
| New | 4.23, 4.11 | 6.21, 6.04 |
| Old rule | 4.01, 3.97 | 5.96, 5.76 |
| Pinned | 4.04, 4.23 | 5.29, 5.48 |

So the rule costs a boot 3 to 5%. Flushes are nearly free on tmpfs, so these runs say nothing of their part in the 1.08 that was measured on a disk.

`steady` ran once for each of three variants, in this order. The first run also trained the boots and touched new memory, so **it is no fair baseline.**
[A calmer VM](where-the-time-goes-2.md#on-one-machine) gave the new rule 6.7 to 6.8 s on warm hosts, 7.2 to 7.4 s on empty ones, and about 1,300 CPU-s.

| Variant | Warm hosts: median, 99th percentile, s | Empty hosts | The machine's CPU-s | Withheld by its host |
|---|---|---|---|---|
| Old | 6.83, 7.79 | 6.12, 8.37 | 2,890 | 151 |
| Streaks | 6.46, 7.22 | 6.00, 7.63 | 1,870 | 88 |
| Pinned | 7.53, 9.31 | 7.04, 9.63 | 1,585 | 30 |

## What lost

**Streaks** were meant to tell a guest that does nothing but wait from a boot. At 200 µs a request, only one stretch in all the recorded boots of a release keeps to 4,000 a second for 0.3 s.
But the limit comes only after a third of a short load, and not at all for one that sleeping has slowed to under 4,000. It did not restore fio's rates, and `steady` took more processor time than the new rule ever has.
With 40 nodes on one machine, any one of them keeps all processors awake.

**Pinned workers** need no knowledge of the guest's core. The kernel takes a core for free while a thread of the idle class runs there, so a reply should wake the guest on the worker's core. The worker cannot leave,
so the next request should need no interrupt between cores either. [The idle class alone](round-trips.md#what-did-not-shorten-it) lacked that second half. Whether the guests moved was not checked.

It is the only design so far that beat the limit: it won back fio's loads, and eight boots took 9 to 15% less time than under the new rule. **But it made `steady`'s 99th percentiles over a quarter longer than streaks did,**
and one job on a faulted host did not finish. The likely cause is that such a worker waits for anything else that lands on its core, and may hold a lock meanwhile.
A safe form would have to notice that and leave the idle class at once, which the packaged unit has no privilege for. It was not built.

## The decision

The new rule stays. The old one would make a lone guest on a large, idle VM up to a quarter faster at some loads, and a boot 3 to 5% faster. It would also double the machine's processor time in `steady`.
A host with at most eight idle processors has the old rule anyway. The kernel's own `guest_halt_poll_ns` may give the gain at a cost that follows the load, and is still untried.
