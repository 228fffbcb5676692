# Where the time goes, after the work on publishing and on dense hosts

## The question, written before any machine was borrowed

[The first table](where-the-time-goes.md) had a whole wait of 21 to 26 s on the farm of 400 hosts, half of it the publish. Since then the rereading has been dealt between the origins, the publisher
reads its file once, a small flush takes one sync, and the node's workers follow the work. What is the whole wait now, and what decides it? One machine of 32 cores cannot say, for the same
reason as before, so the farm again has 400 hosts on 200 machines.

## The second question, written after the first run and before its own

On 400 hosts the boots were slower than in the first table, and the publisher still spent half of its time in the kernel. The two tables come from different machines, so they cannot say whether the builds
differ. Does a host boot more slowly than under 7247799c, and what does the publisher's kernel do? Neither showed on one machine, so both may come from small VMs and real round trips.
One rack of 20 hosts on ten machines, with the builds in turn, is the smallest farm that has those.

## The table

The method is that of [the first table](where-the-time-goes.md#the-method), with 56b44fa9 as daemons, commands and guests. No machine was left out, every record came back, and no guest read a wrong byte.
The farm was warmed in 56 s, and booted once. Three releases then landed 50 s apart. **The first of them was a mistake:** its image had no new bytes, and it took 14.2 s. It is left out of the cells, which have the other two. Times are in seconds.

| | Now | 7247799c, on other machines | The limit |
|---|---|---|---|
| **The whole wait** | **20.3, 22.7** | 21.2, 25.7, 23.1 | **6.0**, counted as before |
| **The publish:** half of the hosts have attached; 90%; the last | 10.0, 12.2; 10.0, 12.2; 10.5, 13.9 | 8.4 to 11.1; the same; 8.8 to 11.4 | 2.7 |
| **The boot,** from the attach: half; 90%; the last | 7.0, 6.4; 8.1, 7.8; 10.0, 10.2 | 5.3 to 5.7; 6.4 to 6.6; 11.1 to 14.5 | 3.3 |
| The long tail, from 90% to the last | 2.2, 2.7 | 4.5 to 8.2 | |
| **One read,** in ms: typical; the slowest 1% from; the worst | 0.08; 5.1, 4.1; 227, 270 | 0.07; 1.3 to 1.6; 371 to 423 | |
| **The publisher** computes on this many of 8 cores | 5.9, 5.0 | 4.5 to 5.8 | |
| Its CPU-s: own code; the kernel | 26, 29; 29, 29 | 16 to 26; 18 to 33 | 21 in all |
| It sends, in MB/s, and never waits for a disk | 85, 96 | 63 to 82 | |
| **Each origin** computes on this many of 8 cores; its disk is busy | 4.7, 4.4; 73%, 75% | 3.4 to 4.1; 56 to 73% | |
| **A machine of two hosts** meanwhile computes on this many of 4 cores | 1.3, 1.6 | 1.0 to 1.6 | |
| **A guest, up to the 90%,** thinks for 3.3, and waits for reads; writes; flushes | 2.55, 2.20; 0.50, 0.40; 0.50, 0.45 | 1.3 to 1.5; 0.28; 0.45 to 0.50 | |
| Its machine computes on this many of 4 cores; its disk is busy | 1.8, 1.7; 16%, 15% | 1.5; 19 to 22% | |
| **The last 10%** wait for reads; writes; flushes | 3.9, 3.4; 0.8, 0.7; 0.9, 1.0 | 2.7 to 2.9; 0.5; 0.8 to 1.2 | |
| The MB that such a host fetched; the others | 56, 33; 54, 33 | 24 to 49; 11 to 53 | |
| Its machine hashes this many MB/s; the others' | 576, 1,014; 760, 1,357 | | |

**The whole wait has not improved at this size.** The shorter tail is probably luck in the machines. The last hosts are again on slower machines, with no more work and no fault: the last two of the third run waited 3.3 and 3.5 s for flushes.

## The builds in turn, on 20 hosts

A next release of 6 GB, twice for each build, on the same ten machines. Each build had a fresh farm, in the order of the rows.

| Build | First boot: slowest | Bootable after | A guest's wait for reads | Reads' slowest 1% from, ms | Whole wait |
|---|---|---|---|---|---|
| 7247799c | 10.3 | 1.7, 2.7 | 1.36, 1.52 | 1.1, 1.1 | 8.6, 9.4 |
| 56b44fa9 | **7.1** | 4.0, 2.3 | 1.56, 1.54 | 1.3, 1.2 | 10.6, 9.4 |
| 79c65212, before this work | 14.5 | 2.1, 1.9 | 1.56, 1.02 | 1.9, 0.9 | 10.0, 8.9 |

Here the boots are level, so the slower reads of 400 hosts are either those machines' or show only with many racks. **That is not settled.** Four hosts of that farm took 7.0 s from a local disk, and were themselves slow.

## The publish of 30 GB, with no hosts

Two origins and a publisher, each of 8 cores, in this order, under `perf`. The build is 4beec192.

| Build | The file has been read | Bootable | Safe | MB sent | CPU-s: own; kernel |
|---|---|---|---|---|---|
| Now | 9.5 | 10.2 | 13.3 | 886 | 27.6; 13.0 |
| Now, with recipes off | 7.3 | 7.7 | 11.0 | 957 | 22.6; 10.7 |
| 7247799c | 6.0 | 8.2 | 10.3 | 620 | 21.4; 14.5 |
| Now | 6.5 | 7.1 | 10.3 | 1,100 | 21.8; 10.2 |
| Now, with recipes off | 5.8 | 6.6 | 10.2 | 1,200 | 20.2; 9.8 |

- The tail after the reading fell from 2.2 s to 0.4 to 0.7. **The reading itself is now the whole publish, and it is no quicker.** It keeps only four to five of eight cores busy.
- Recipes came on over these links of about 100 MB/s, and both runs with them were slower than the next without. Two pairs are too few, and the runs also got quicker with time. By the code, once recipes
  have tripled the batches under way, a link of up to 6 Gb/s counts as slow, which keeps them on.
- The kernel's 29 s of the large run did not come back. Here it took 10 to 13, half of it copying the file and much of the rest in the network. Memory was never reclaimed. A guess is that the large run's files had lain idle for a quarter of an hour,
  and that the VMs' hosts had taken their pages.
- A first image of 30 GB took 103 s, where 7247799c had taken 65 on other machines. It sent 24 GB, since it chose the direct route, where relaying sends 12. That choice may be wrong on these tunnels, and was not tried the other way.

## What to do next

1. Find what the publisher's reading waits for. It should overlap fully with sending, and the work that it does would fit in 4 s.
2. Run the builds in turn on several racks, to settle the slower reads.
3. Let recipes and the direct route come on only where a trial shows a gain in the time of the whole publish.

## Mistakes

- `release=1` is the first release itself, which cost one of three runs.
- The first image was published by a build without cgo, which took 129 s and 874 CPU-s. The daemons were replaced before any host came.
- The local disk's run left records on only four hosts, and the plain streams left none. Neither step was in the small trial, so neither cause is known, and the large run has no yardstick.
- The large run took 163 core-hours, and the small ones 15.

## On one machine

40 hosts on 32 quiet cores, with 7247799c and 6226824c in turn, after an untimed run:

| | 7247799c | Now | Ratio of medians | Target |
|---|---|---|---|---|
| A next release: until guests attach | 3.93, 4.00, 3.71 | 2.33, 2.40, 2.25 | 0.59 | 0.5 |
| Its whole wait | 10.90, 10.53, 10.18 | 9.00, 9.24, 9.59 | 0.88 | 0.7 |
| The origins' MB during its boots | 40, 49, 73 | 77, 70, 93 | | |
| 4 hosts of 32 guests: the slowest boot | 7.43, 7.20, 7.90 | 7.23, 7.17, 7.72 | 0.97 | 0.85 |
| Their daemons' CPU-s | 77, 75, 83 | 75, 75, 81 | 0.97 | 0.5 |

The origins send more during the boots, probably since less has been placed by the earlier start.

Further storms, with 56f65955. **`blind` and the far hosts of `sites` are over a twentieth slower than before, and the cause has not been sought.** The new rule for keeping processors awake is one suspect. [spare-threads](spare-threads.md) has since sought it.

| | 7247799c | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `blind`: the slowest boot | 15.31, 15.34, 14.88 | 15.62, 16.53, 16.69 | **1.08** | 0.8 |
| Its daemons' CPU-s | 335, 327, 322 | 335, 358, 366 | 1.09 | 0.7 |
| `sites`: the slowest near host | 10.13, 9.59, 9.39 | 10.24, 9.98, 9.92 | 1.04 | |
| The slowest far host | 13.44, 12.46, 12.51 | 14.16, 14.37, 14.39 | **1.15** | |
| `steady`: the 99th percentile on warm hosts | 7.00, 6.34, 6.46 | 6.70, 6.81, 6.72 | 1.04 | 0.75 |
| On empty hosts | 7.35, 6.66, 6.69 | 7.35, 7.21, 7.24 | **1.08** | 0.75 |
| The machine's CPU-s, as its host measures them | 3,001, 2,714, 2,704 | 1,298, 1,332, 1,296 | 0.48 | 0.4 |

The first run of `steady` under 7247799c also trained the boots.
