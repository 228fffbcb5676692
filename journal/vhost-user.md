# Serving guests through shared memory

Every disk has a second socket, on which the node is a vhost-user-blk back end. NBD stays the default.

## The problem

Stand-in guests speak NBD themselves, which hid what a real guest pays: its read also crosses QEMU's block layer, and took 222 µs against 99
from a local file. Firecracker and Cloud Hypervisor needed `qemu-storage-daemon` in between, which made a stand-in's boot 6.8 s against 5.2, at
2.5 times the server's processor time. A throwaway prototype took the real guest's read to 140 µs.

## One device, two front ends

Range checks, FUA, the budget, metering, admission and the one-writer rule moved from `nbd` to `device`, and the way of waiting to `await`.
NBD's round trips did not change (4 KiB: 84 to 95 µs before, 79 to 110 after; three alternating runs on a busy machine).

The first plan was to give the disk vectored reads and writes, straight on the guest's buffers. It was dropped. The overlay checks and computes
checksums in the buffer that it is given, which a guest can change meanwhile, and a fault on one of the disk's goroutines would end the node.
So only lent bytes go straight to the guest. Anything else passes through one private buffer, which also gives a request in 126 segments one
deadline. That costs a second copy, of about 6 µs, to requests that were slow anyway.

## Speed in a real guest

`bench/realguest.sh`: Linux 6.1 under QEMU 7.2's emulation, since KVM does not finish a boot on these machines; `fio` with direct I/O over 512 MiB
that is in memory. The back end was that of 2c378c4. A 32-core AMD EPYC VM ran five such farms at once, on four cores each, and nothing else.
Cells are requests a second as the median and range of three runs, and then the processor-µs of QEMU and the node for each request.
"Awake" is [the default](awake.md). The local file has that advantage too in those columns. The kernel's idle polling is counted in no cell.

| Reads at depth 1 | 4 KiB, asleep | 4 KiB, awake | 128 KiB, asleep | 128 KiB, awake |
|---|---|---|---|---|
| Local file, virtio-blk and io_uring | 3,506 (3,047-4,263); 321 | 3,784 (3,278-3,800); 302 | 2,854 (2,615-2,923); 390 | 2,808 (2,795-3,151); 390 |
| NBD | 2,778 (2,621-3,204); 417 | 3,589 (2,798-3,732); 341 | 2,317 (2,162-2,486); 501 | 2,463 (2,371-2,982); 483 |
| **vhost-user-blk** | 3,411 (3,219-3,757); 328 | 3,960 (3,635-4,019); 293 | 2,725 (2,722-2,923); 414 | 3,363 (3,043-3,524); 346 |
| That, polling for 300 µs | 4,359 (3,538-4,565); 439 | 3,784 (3,645-3,862); 501 | 3,223 (2,218-3,324); 573 | 2,997 (2,893-3,143); 626 |
| The floor: answering without reading | 3,549 (3,480-4,236); 318 | 4,036 (3,936-4,456); 279 | 3,013 (2,881-3,245); 365 | 3,227 (2,933-3,304); 337 |

The aims were 0.9 of the file's reads and 1.2 times its processor time. vhost-user-blk has 0.95 to 1.20 and 0.89 to 1.06, and is within the
noise of its floor. But emulation takes about 250 µs of every request here, which draws all ratios towards 1: NBD has 0.79 asleep, where
a faster machine gave efbb8a3 0.55. The differences say more. Asleep, NBD adds 75 to 81 µs to the file's read, and vhost-user-blk 8 to 17.

| Medians, asleep and awake | Local file | NBD | vhost-user-blk |
|---|---|---|---|
| Writes of 4 KiB at depth 1 | 3,060; 2,878 | 2,522; 3,022 | 3,208; 4,609 |
| Reads of 4 KiB at depth 16 | 5,917; 5,677 | 5,096; 4,387 | 4,785; 3,956 |

That back end lost at depth 16, which [shared interrupts](#depth-16) have since mended.

A wrong start: the local file first lay on tmpfs, where it read at about half its speed, and even NBD beat it. io_uring probably hands such reads to another thread.

## Depth 16

Six more runs on an idle VM confirmed the loss: 4,224 (3,681-5,301) reads a second against NBD's 4,515 (4,200-5,052).
**The first guess was wrong:** that NBD's slower answers share interrupts. Both had 0.98 or 0.99 interrupts for each read, as at depth 1, and vhost-user-blk had
as many kicks. Why NBD was 7% ahead all the same was not found. But the counts showed a larger prize: the node empties the ring long before the guest's
next request, so the event index, which was already in use, never suppresses anything.

So `batcher` holds the interrupt, and watches the ring, until eight reads of up to 16 KiB are answered or the guest has sent nothing for 250 µs, which is a *miss*.
These runs were on three cores of a busy machine, whose speed drifted twofold, so compare within a row. Each alternated with its rival.
A burst is `BenchmarkBurst`: a guest at full speed sends 12 reads and waits for them all.

| Design | Emulated, depth 16: reads a second | Interrupts a read | What it costs |
|---|---|---|---|
| Always hold | 13,025 against 8,413 without (six runs) | 0.13 | Depth 1 falls from 7,700 to 2,300 |
| Hold once two requests are found together; a miss cancels 16 full batches | 6,101 against 6,379 without (three) | 0.95 | It never stays on: one batch in six is a miss, probably at the guest's timer tick |
| A miss cancels one | 10,987 against NBD's 6,473 (three) | 0.14 | A burst takes 189 µs against 123 |
| A miss cancels two, with credit for 8 misses; a quick guest ends it | 10,696 against NBD's 7,425 (five) | 0.13 to 0.47 | A burst takes 109 µs against 108 |
| **That, with credit for 32** | **19,080 (13,473-26,237) against NBD's 12,685 (10,336-14,980)** (six) | 0.13 to 0.18 | |

The node's processor time for a read rises from about 15 µs to 36, but the sum with QEMU's falls to 94, against 142 with NBD. It holds nothing while a request is slow or processors are short.
Two requests are never found together at depth 1. A guest that turns from depth 16 to depth 1 loses 8 ms once, and one with a few requests in flight under 1% of its time.
**The case that can lose** is a guest with cheap interrupts that sends 16 or more small reads, 20 to 250 µs apart, and then waits: it loses up to 250 µs each time.
None of this could be measured under KVM, where a guest should be quick enough to switch it off.

## A warm boot

`bench/frontends.sh`: two stand-in guests replay recorded boots on one warm host with four cores. Cells are the slower guest's time over its
3.2 s of thinking, as the median and range of six runs. The same VM ran two such hosts at once, and was itself kept waiting for processors at times.

| Design | Asleep | Awake | Node's CPU-s a guest, awake |
|---|---|---|---|
| NBD | 1.61 (1.43-2.39) | 1.40 (1.32-1.52) | 0.72 |
| **vhost-user-blk** | 1.51 (1.32-1.56) | 1.30 (1.22-1.39) | 0.71 |
| That, polling for 300 µs | 1.64 (1.44-2.12) | 1.47 (1.39-1.50) | 1.85 |

That missed the aim of 1.25 by 0.16 s, which [later work](#between-the-kick-and-the-answer) made up. Five more runs, on three cores of a busy machine, gave NBD 1.28 (1.20-1.41) and vhost-user-blk 1.25 (1.18-1.35).
Their floor, a boot whose every request is a read of one sector, was 1.14 (1.10-1.19): that much is 13,000 round trips of wake-ups and the stand-in's own
lateness. The rest is moving 700 MB, which the stand-in copies a second time, as a real guest does not. In a profile of the node, 28% was
being switched to, 16% copying, 9% telling prefetch of each read, 8% writes and 7% signalling the guest. Walking the rings was about 3%.

- **Polling** (2633c67) helps a real guest only where processors cannot be kept awake, by a fifth to a quarter, at six times the node's processor time.
  It slows stand-ins, whose threads it takes cores from. The prototype had found that 50 µs gains nothing, that 200 µs takes 5.1 s to 4.6 with cores to
  spare, and that it loses with ten hosts on 8 cores (5.8 s against 5.1). It was removed.
- **Guest and node on one core** gave the prototype 3.9 s with no other help. The node cannot know a guest's core, so it was not built.
- Non-temporal copies gained the prototype nothing.

## Between the kick and the answer

Timestamps on both sides divided one stand-in's 10,825 reads, on a busy machine. Two steps were the node's to shorten.

| Step | Median, µs | A boot, ms |
|---|---|---|
| From the kick until the node runs | 5.0 | 119 |
| Taking the request | 0.9 | 15 |
| Finding the pieces, and telling prefetch | 5.7 | 116 |
| The copy | 8.0 | 107 |
| From the interrupt until the guest runs | 5.2 | 85 |
| The stand-in's own work | 2.8 | 42 |

- **The copy.** On AMD's processors Go copies with vector stores, which fetch each line before they overwrite it. For 64 KiB from cold memory to a buffer that another core
  has just read, that took 11.7 µs a page at a time, and 11.4 in one run. `REP MOVSB` took 6.3 and **4.8**, so buffers that adjoin are now joined. Non-temporal stores took 4.4, but cost the
  reader 1 to 3 more. Prefetching the source in software lost (13.7). Where both cores seemed to share a cache, the gain was a third.
- **The interrupt leaves from inside the loan,** and the disk tells prefetch afterwards, while the guest wakes.

| One binary with switches; five alternating runs on three cores of a busy machine | Over its thinking | Node's CPU-s a guest |
|---|---|---|
| As it was | 1.293 (1.27-1.36) | 0.71 |
| The copy alone | 1.275 (1.26-1.35) | 0.67 |
| The early interrupt alone | 1.275 (1.24-1.42) | 0.71 |
| **Both** | 1.265 (1.16-1.35) | 0.66 |
| Both, and watching the ring for 30 µs after each answer | 1.254 (1.15-1.31) | 0.87 |
| For 100 µs | 1.243 (1.22-1.30) | 1.08 |

Watching gained less than the noise for a third to two thirds more processor time, so it stays out.

| `taskset -c 4-7 bench/frontends.sh`; six alternating runs on an idle 32-core VM | 3eb0f9a | With both (782c4a9, and 7974618) |
|---|---|---|
| NBD | 1.33 (1.31-1.38) | 1.30 (1.27-1.33) |
| **vhost-user-blk** | 1.24 (1.21-1.43) | **1.20 (1.17-1.27)** |
| A boot of one-sector reads, in each node's second round | 1.09 (1.09-1.10) | 1.09 (1.07-1.09) |

**The aim is met** by the median, and in five runs of six. Only 0.04 of the way from 1.30 is the node's doing: 3eb0f9a itself did better on this VM, which ran one host and not two.

- In each node's first round, the boot of one-sector reads took 1.21 to 1.30, and the node 1.5 to 3 CPU-s a guest against 0.24. Some work in the background slows guests then, and
  into the next round, which had the worst runs of both builds. It was not identified.
- Writes take about 0.05. Their hand-off is not the cause (4 µs): a write to the overlay takes 15 µs by the median but 1 ms at the 99th percentile, and its profile is mostly new pages for the log.
- The profile's 28% for being switched to is probably the profiler's own. Two C programs wake each other in 6 µs, with or without a timeout, short turns or `epoll`.

## Fresh pages

A guest's page cache gives each read pages that the node has not used yet: 168,000 faults a boot. Cells are µs for each 4 KiB of a 256 MiB memfd,
in random pieces of 64 KiB; medians of three runs on a busy machine.

| Way to copy | First use, guest has touched the page | First use, nobody has | Later |
|---|---|---|---|
| Copy | 2.75 | 4.5 | 0.44 |
| **Read a byte of each page, then copy** | 1.27 | 4.9 | 0.41 |
| `MADV_POPULATE_WRITE`, then copy | 1.90 | 4.5 | 0.78 |
| `pwrite` to the memfd | 0.96 | 2.7 | 0.85 |

A fault that reads maps 16 pages. That should save about 0.25 s a boot, which was not measured in a guest. For lone pages that nobody has touched, it loses (7.0 against 5.0).
`pwrite` wins at first use, but costs a system call for each segment ever after (2.0 µs against 0.7 for a lone page), and does not work on hugetlbfs.

## Restarts

Requests finish out of order, so after a kill the rings cannot say which are unfinished. The node keeps the specification's record in a memfd that the hypervisor holds.

- **The real guest's test first passed with the record ignored,** since a kill seldom fell while one request had overtaken another. It now pauses the origins
  under a read, and lets writes overtake that. Without the record, Linux then logs "id 2 is not a head" and I/O errors.
- A front end with no record may reconnect only while idle. A guess could repeat a finished write from a buffer that has been reused.
- A new connection waits for broken ones to drain. Otherwise a write's first attempt could land after its repeat and after a later write.
- The front end's base index is ignored, because QEMU and Cloud Hypervisor guess it differently after a crash.
- Requests in progress hold addresses, not slices. So plugging in memory does not wait for a stalled read, as it did in the prototype.
  Adding and removing single regions is not offered: a ring could lie in no region between two messages. That limits QEMU to 8 regions.

## Hostile memory

`debug.SetPanicOnFault` turns truncated memory into an error. Two other dangers come from Go having to stop every thread for its collector.

- A thread that waits for a page cannot be stopped, so memory on FUSE or on a stalled disk would hang every guest of the host. Only files that have seals, which are those in memory, are mapped.
- A write to a full, blocking eventfd waits for ever, and the front end can change the mode at any time. So that write is an ordinary system call, not a raw one as in the prototype, and an ending connection empties the counter.

The three fuzzers ran for 30 to 40 s each (85,000, 46,000 and 920,000 inputs), and found nothing.

## Other hypervisors

Neither Cloud Hypervisor nor Firecracker is in Debian 12 or conda-forge, so neither was run. Reading their front ends found two things that the specification does not
say, and that would have failed. Cloud Hypervisor asks for the configuration at offset 256. And it resets a device by only disabling its queues, so disabling now waits for the requests in progress.
Firecracker never reconnects, so the recipe with a FUSE file stays.

Under emulation, `-smp 1` hung the prototype's guest twice and `-smp 1,maxcpus=2` never, because QEMU drops the barriers of a single processor.
