# Decode once, and reply from that memory

## The problem

de13a33 kept 96 MiB of decoded blocks and a scratch file ([decoded-pieces.md](decoded-pieces.md)). Two guests decoded 1.6 GB for the 0.84 GB
that they read, each read waited for its decoding, and every byte was copied twice more on its way to the socket. Forty hosts on 32 cores were bound by
processor time, and with cores to spare a boot still took 1.3 times a local disk's.

Unless a line says otherwise, figures are the judge's `same` storm on an otherwise idle 32-core VM: the slowest boot in seconds, and CPU-s a host.
One build varies by 6% between runs, so single runs show only larger differences.

## The design

`disk/resident` holds whole decoded pieces in slabs of 2 MiB, outside Go's heap. Prefetch says which pieces it expects, and they are decoded as they arrive.
A read pins the slabs, and the kernel takes the bytes from there. The block sets and the scratch file are gone (25914f6).

Slabs are evicted whole, least recently used first. That wastes some room, but it needs no allocator, and a slab is exactly one huge page to take or give back.
A loan never waits for the client: what the socket does not take at once is copied.

## A resident set or a recycled window

**Overturned:** the credit and the buying in the background are gone. See [ready-memory.md](ready-memory.md).

Both are one mechanism with a different limit, so `--memory` gives either. Which wins depends on what a page's first touch costs. It is 0.1 CPU-s a GB where
the memory is backed, and 2 to 4 in a VM that hands free pages back to its host. Decoding again costs about 1.2.

| Memory | Storm | Resident set | Window |
|---|---|---|---|
| Touched beforehand | `same`, 25914f6, several runs | 12.0 to 14.2; 6.1 to 6.9 | 14.4 to 15.6; 7.7 to 8.1 (192 MiB) |
| Touched beforehand | `same`, three runs at 20ca64e and f0ebb52 | 11.3; 5.5 | 15.4; 8.3 (256 MiB) |
| Not touched | 10 hosts on 8 cores, generated boots, b4fd585 | 13.9 and 14.4; 7.6 | 11.3; 4.9 (256 MiB) |
| Not touched | 400 hosts on 40 machines, 75dbfc7 (slowest and median boot) | 24.2 and 16.9; 24.9 and 19.2 | 20.8 and 15.7 (256 MiB) |

Neither wins everywhere, and an operator cannot know which kind of machine they have. So the node times each new slab, and buys memory only from a credit.

That rule was wrong three times, and each time only a machine with dear memory showed it.

| Mistake | How it showed | Now |
|---|---|---|
| No credit for thrashing | 32 guests stayed in a window, and took 80 CPU-s. With the credit, 42 | A piece that is decoded again and again earns credit |
| Credit from a piece's third decoding | Two guests in different orders bought 700 MB that nobody read again. The 400-host storm was slower than de13a33's | From the fifth (34f9cec) |
| The hot set was decoded into the window as it arrived | It was evicted before a guest came. Leaving it took the median from 15.5 to 14.9 s at 400 hosts | Only into memory that will keep it (c4dc3bb) |

Buying memory on the path of a read or of a link did not pay even with six idle cores: 7.6 s against 7.3 in a window. So it is bought in the background,
while half of the cores are idle (4d13cc8). [separate-machines.md](separate-machines.md) has the runs.

## Where the rest goes

Milliseconds a host at 25914f6, from `perf` over a whole storm. The guests themselves take another 2,100.

| zstd | NBD: waiting, sending, look-ups | TCP and interrupts | AES | SHA-256 | Writing the cache | Links and scheduler | Go's scheduler and monitor | Clearing pages | Overlay, steering |
|---|---|---|---|---|---|---|---|---|---|
| 1,300 | 550, 480, 300 | 610 | 310 | 250 | 330 | 470 | 400 | 150 | 265 |

## What else was tried

Commit 8d253b3 has switches for the designs that concern NBD, decoding, threads and the cache.

| Design | Runs | Kept |
|---|---|---|
| The base for the next three rows | 12.8, 12.7, 11.4; 6.2, 6.4, 5.6 | |
| Wait in `poll`, unseen by Go's scheduler | 12.4, 12.7; 5.9, 6.3 | Yes |
| Wait in `recv` instead | 16.4 (disturbed), 12.4; 6.9, 6.1 | No: the client's reads wake it too |
| That `poll`, and pages passed by reference (`vmsplice`) | 11.7, 12.3, 11.1; 5.5, 5.8, 5.2 | Yes (f0ebb52) |
| Three threads, not four | 13.5 to 14.8 alone; with the row above, 11.8, 11.8, 11.1 | No gain |
| Go's poller, with one or two threads | 13.9 to 14.8 | No |
| Decode only what steering asks for | 13.4, 12.8 | Only in a window |
| Low priority for all but the NBD threads | 12.4, 12.3 | No gain |
| A least window of 6 MB, and gathered requests | 12.5, 12.5; 0.2 CPU-s less | No: reads waited longer |
| A codec of our own that decodes 1.6 to 2 times as fast (7beb6ab, removed by 161bcd2) | Not run in a storm | No: a stored format should rest on a well-kept library |
| Write the cache after the boot | See [linger.md](linger.md) | Yes |

**A wrong conclusion.** Single runs of each switch first seemed to show no gain, and all were dropped. Then the throwaway prototype that had suggested
this design was run in the same sitting, and took 10.8 s and 5.1 CPU-s where ours took 12.2 and 6.1. Taking its switches away one at a time cost
0.55 CPU-s without `vmsplice`, 0.45 without the unseen waits, and 0.2 each without a shared 3 ms timer, raw socket calls or larger batches. CPU time is much steadier than
the slowest boot, and should have been compared from the start.

**Passing pages safely.** A socket holds spliced pages until its client reads them, and nothing tells the server when that is. The prototype never reused memory.
Here a slab that was ever lent that way is unmapped instead of being reused, so the socket keeps the old pages. That costs a first touch, so pages are passed only
while memory is cheap and nothing in use is being evicted. The reply's header is copied into the pipe, since it too would otherwise have to stay unchanged.

## With no plan

`blind` pays for every piece that read-ahead fetches in vain. The first five rows are from one sitting, in which the first row's build gave 18.9 and later 16.5.

| Read-ahead: first window, largest, behind | 40 hosts | A host receives, MB |
|---|---|---|
| 512 KiB, 2 MiB, a quarter; all decoded on arrival | 18.9, 16.5; 10.3, 9.3 | 534 |
| The same; only the first 512 KiB decoded | 17.3; 9.7 | 534 |
| Then 1 MiB, 4 MiB, a quarter | 17.2; 9.7 | 599 |
| Or 128 KiB, 1 MiB, a quarter | 16.8; 9.4 | 467 |
| **Or 256 KiB, 1 MiB, nothing** (3f5eff1) | 16.3; 9.1 | 482 |
| The second and fifth rows again | 16.3; 9.6 and 15.1; 8.6 | |
| The same two with 8 hosts, and cores to spare | 9.4 and 9.0 | |

A miss looks its range up three times: to lend it, to copy it without waiting, and to wait for it. All look-ups together take 0.3 s for a host's 25,000 reads,
or 12 µs each, against 100 µs to decode one piece, so that was left.

## The targets, and what stops the misses

Medians of three alternating runs; [performance.md](../docs/performance.md) has the ranges.

| Target | Aim | Result | |
|---|---|---|---|
| Over libtorrent: `private`, `warm` | 2 | 2.03, 2.63 | Met |
| Over libtorrent: `same`, `paused`, `next` | 2 | 1.66, 1.58, 1.78 | Missed |
| CPU a host over de13a33's: `warm`; `same` | 0.55 | 0.38; 0.74 | Met; missed |
| 8 hosts over local: `same`, `next` | 1.15 | 1.06, 1.08 | Met |
| The same at 10 Gb/s | 1.05 | 0.94, 1.01 | Met |
| 8 hosts, `warm` | 1.0 | 0.92 | Met |
| `blind` | 15 s | 15.2 | Missed |
| Cached reads at depth 1, from the first pass, over nbdkit | 1 | 1.6 to 2.0 | Met, unless memory is dear and processors busy |
| A node with 32 guests | 30 CPU-s | 42, where de13a33 took 80 | Missed |

**`same`, `paused` and `next`.** The machine is 84% busy, and the slowest boot is all CPU-seconds over about 27. Twice libtorrent's speed is 9.4 s, or 250 CPU-s. The guests take 78, which leaves
4.3 s a host. The `warm` storm, which fetches and decodes almost nothing, measures serving alone at 1.9 s. The profile above puts zstd, AES, SHA-256, TCP and clearing pages at 2.6 s, all
in libraries or the kernel. So the floor is 4.5 s with no scheduler at all, and the node takes 5.5. The prototype, which cannot evict and touches its memory beforehand, took 5.0 to 5.2 and 10.8 s.
The designs tried are the window, the resident set, and those in the table above.

**`blind`.** It receives 1.29 times the bytes of `same`, in smaller batches, and takes 8.5 CPU-s a host. A first window of half the size fetched 3% less and was no faster, and larger windows were slower.
The prototype took 14.3 to 15.9 s, and one of our three runs was under 15.

**32 guests.** The node sends 22 GB through its sockets. Serving alone costs 0.94 s a guest in `warm`, which is 30 s for 32 before a byte is fetched or decoded, and it also
fetches and decodes 1.2 GB of pieces. The designs tried were a window (80 CPU-s), the resident set with Go's poller for most disks (42), and a thread for each disk (39), all on a busy machine with dear memory.
