# Spare threads, and the far hosts' lost second

[The last table](where-the-time-goes-2.md#on-one-machine) had three storms that were slower than under 7247799c, for no known reason, and cold and dense hosts that cost as much as before.
This entry finds one of the causes, and takes 4 to 8% off a cold host. **The aims of 0.7 for cold hosts and 0.5 for dense ones are still missed.**

## The method

All runs are of a measuring program from outside the project, on 32-core VMs that ran nothing else. The first VM's host withheld 80 to 290 CPU-s a run, and its runs are not used. The others withheld under 10, but for 19 in dnbd3's `private`.

Two storms of one build differ by 5%, which hides most changes. So a wrapper gave the hosts of **one** storm different switches, in turn by their numbers, and each host's processor time was read between
the first attach and the last boot. With five groups, `blind` gives each group its own traces. That moves a group's processor time by about 2% and its boots by 5%, so such boots say nothing.
The switches were throwaway patches, unless a commit is named.

## The far hosts of `sites`

With 40 hosts the processors' noise hid the loss. With 20, the far link alone decides, and a run repeats to about a tenth of a second.

| Build | The slowest far host, s |
|---|---|
| 7247799c | 12.24 |
| 79c65212; 63a7c596; 4667d12b | 12.27; 12.35; 12.33 |
| 0dadb449 | 13.44 |
| 2bf03903 | 13.83, 13.27 |
| That, with the old rule for keeping processors awake | 13.40 |
| That, and steering for each guest | 13.45 |
| **That, and acks' times are ignored** | **12.53** |

**Keeping processors awake was the wrong guess.** The cause is that an origin [takes the queue on an ack's way back off its round trip](first-uploads.md#the-origins-window-collapsed). With 6 hosts, an origin logged every ack.
That queue averaged 1 ms with no upload, which is half of the window's target. The window stood at 360 to 860 KiB where it had been at its least of 256, and round trips took 14 to 22 ms where they had taken 11 to 16. The far link holds 20.

The likely account is that an origin which waits for a processor is late for an ack, and sends nothing meanwhile. The way out is then truly empty for one batch, and the window goes by a round's quickest.
Drops at the far link were not counted.

Now only the least of the last 16 acks' waits is taken off (0dda68f8). An upload delays them all. Batches of idle work are judged as before.

**That probably wins back only part of the loss.** The slowest far host took 12.99 s with 20 hosts. It was a VM's first run, as were 7247799c's 12.24 and the 13.27 above.
With 40 hosts it took 13.51 s, where an earlier VM gave 14.2 to 14.4 before the change, and 12.5 to 13.4 for 7247799c. Ignoring the way back for all but idle work should win the rest.
It was not done, since hosts fetch a release's likely pieces as bulk while its upload fills the origins' links.

## Spare threads

A node with two disks had four threads. Two are [workers](worker-pool.md), and the others run the links. When one of those finds a message, Go wakes the other to look for more work. It finds none and sleeps again.
In a VM each such wake-up interrupts another processor. `blind` has 26,000 writes to links for each host, and about as many arrivals.

| CPU-s a host, within one storm | Four threads | Three |
|---|---|---|
| `blind` | 7.63, 7.71; 8.20 | 7.01; 7.54 |
| `private` | 6.32, 6.42 | 5.90 |
| `landing` | 3.17 | 3.00 |
| `dense`, which has eight threads and keeps three or four processors busy | 17.28 | 17.29 |

So while its processors are shared, a node keeps only as many threads beside its workers as it keeps processors busy (1dbf31a6). With processors to spare it keeps the others, which let it decode and fetch at once.

## What lost

| Trial | Result |
|---|---|
| **Edges in place of arming epoll** for a guest that sends one request at a time (76483b55, taken out by 24d8288d) | `dense` took 17.91 and 18.45 CPU-s a host against 18.25 and 18.77. That 2% does not pay for a second way to lose a wake-up |
| Noting a guest's pieces with one look-up for each word, and keeping no `Ref` | 18.00 and 18.78 in the same storms |
| **Unplanned reads in one exchange:** stripes of 512 KiB, and read-ahead in whole stripes | Writes to links fell from 25,800 a host to 11,300. But `blind` took 317 CPU-s against 324, and its median boot 14.15 s against 13.31 |
| One ack for each 128 KiB, however small the batches | Only origins ask for acks, so it saved 300 of a host's 26,000 writes |
| A read fetches its pieces in turn, with no goroutines | `landing` took 3.03 CPU-s a host against 3.00, and `blind` 7.71 against 7.54 |
| One loader; collecting a quarter as often; workers that idle ten times as long; parking pieces a fifth as often | 7.46; 7.61; 7.32; 7.67, beside 7.34 |
| Two threads, of which one is a worker | Within one storm, 6.80 against 7.54. But whole storms took 311 CPU-s and 15.55 s against 320 and 15.09 in `blind`, and 255 and 12.86 against 251 and 12.26 in `private` |
| The kernel's usual turns | `landing` took 2.88 against 3.00, and its boots 7.00 s against 6.88 |

**The number of messages was another wrong guess.** Less than half as many saved 2%, so the links' cost goes by their bytes.

## The result

Each row is from one sitting, with one run of each. Cells are the slowest boot and the daemons' CPU-s.

| Storm | Now | 7247799c | dnbd3 |
|---|---|---|---|
| `blind`, with the threads alone | 15.13; 322 | 15.28; 336 | |
| `blind` | 15.09; 320 | | 15.37; 299 |
| `private` | 12.26; 251 | 12.02; 265 | 16.11; 335 |

So whole storms show about half of the gain that hosts within one storm did. **`blind`'s 1.08 did not come back,** even before these changes: it took 15.23 s and 329 CPU-s, on another VM.
dnbd3 was slower in `private` than in any earlier sitting, which one run does not settle. `steady` was not run again, and neither was a real guest.

`bench/fio.sh` ran without its rivals, for 1.2 s a load, with the builds in the order old, new, new, old. These are requests a second:

| Load, and depth | Now | 7247799c | Ratio of means |
|---|---|---|---|
| 4 KiB reads, 1 | 9,624, 7,483 | 10,875, 10,424 | **0.80** |
| 4 KiB reads, 16 | 72,678, 73,291 | 82,391, 67,400 | 0.97 |
| 128 KiB reads, 1 | 17,070, 15,847 | 16,925, 16,282 | 0.99 |
| 128 KiB reads, 16 | 27,959, 30,915 | 28,570, 30,038 | 1.00 |
| 4 KiB writes, 1 | 14,835, 15,672 | 17,057, 14,789 | 0.96 |
| 4 KiB writes, 16 | 43,263, 54,322 | 51,904, 48,510 | 0.97 |
| 4 KiB writes, flushed | 2,847, 2,793 | 1,972, 1,914 | 1.45 |
| 128 KiB writes, 1 | 4,848, 4,923 | 5,383, 5,186 | **0.92** |
| 128 KiB writes, 16 | 6,915, 6,535 | 6,904, 6,620 | 0.99 |
| 128 KiB writes, flushed | 1,429, 1,604 | 1,045, 1,139 | 1.39 |

Both slow loads stay under the 12,000 requests a second at which a node [keeps 31 idle processors awake](round-trips.md#keeping-processors-awake), and the first also decodes pieces. [A later test](one-request-at-a-time.md) found that rule to be the cause.

Warm boots under plain `run`, by `bench/jobs.sh`, took 5.20 and 5.22 s for two guests against 4.75 and 4.77, and 6.48 and 6.56 for eight against 6.07 and 6.04. That is 1.09 and 1.08, where the aim was 1.0.
The difference of 0.45 s is about what [a boot's flushes](one-sync.md#what-it-gains) cost, which 7247799c skipped.

## The floor

`perf`, in the first 13 s of `blind`, with the threads of this entry. The 40 nodes took 279 CPU-s.

| Part | Share |
|---|---|
| zstd | 22% |
| The links' system calls, with TCP and the shapers | 17% |
| TLS with its copies, and SHA-256 | 14% |
| The system calls that serve guests | 11% |
| The first touch of memory | 2% |
| Go's scheduler, monitor and collector | 8% |
| The rest, in which no function has over 1% | 26% |

The first five rows are two thirds, and every design with these pieces and this privacy needs them. So 0.7 would leave next to nothing for links, cache, prefetch and schedulers together.
The cache wrote next to nothing in that time, since new pieces linger in memory during a boot.
