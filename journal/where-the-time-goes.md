# Where the time goes

## The question, written before any machine was borrowed

[The earlier runs](whole-wait.md) on 400 hosts gave the whole wait and its two halves, but not what the machines did meanwhile, and they left the slowest
machines out. Before the next speed work is chosen: in a next release's whole wait on the target farm, at 0.6.0 (7247799c), what are the publisher, the origins and the
hosts busy with or waiting for, and why are the last hosts last? One machine of 32 cores cannot say, since 40 hosts' guests fill it, and then everything waits for
a processor. The question is about the full size and its tail, so the smallest farm that answers it has 400 hosts: 200 machines of two hosts each.

## The method

The steps are those of [bench/machines.sh](../bench/machines.sh), and [bench/timeline](../bench/timeline) sampled every machine four times a second and printed the figures.
The daemons and commands were 7247799c's, with default settings. The guests were e5c9673f's, which add up their waits.

- 400 hosts in racks of 20 ran two guests each, on 200 VMs of 4 cores (AMD EPYC). **No machine was left out,** every host was on time, and all 400 records of every run came back.
- The two origins had 8 cores each. Each release had a publisher of its own, with 8 cores.
- The image was `gen:30GB,seed=77`, the full target size, which stores as 12 GB. Each release rewrote 4% of it, which was 0.62 to 0.63 GB stored. No disk here holds that file, so it lay in the
  publisher's memory, as a file that has just been built lies in the page cache.
- The farm was warmed with the first release (`warm --farm`, 59 s) and booted it once. Three next releases then landed, a minute apart. Each guest called `attach --wait` as the publish began.
- Links were not capped. Traffic ran through tunnels on the same cores, with round trips of 2 ms. Plain TLS streams to all hosts drew up to 669 and 861 MB/s from the two origins, which is about the target's 10 Gb/s.

No guest read a wrong byte. Times are in seconds, and each cell has the three runs in their order.

## The table

| | Runs 1, 2, 3 | The limit |
|---|---|---|
| **The whole wait** | **21.2, 25.7, 23.1** | **6.0.** The target is 10 |
| **Phase 1, the publish:** half of the hosts have attached | 10.0, 11.1, 8.4 | 2.7 |
| 90% have | 10.0, 11.1, 8.5 | |
| The last has | 10.4, 11.4, 8.8 | |
| **Phase 2, the boot,** from the attach: half of the hosts have booted | 5.5, 5.3, 5.7 | 3.3 |
| 90% have | 6.6, 6.4, 6.6 | |
| The last has | 11.1, 14.5, 14.5 | |
| **Both:** half, 90% | 15.4, 16.4, 14.1; 16.7, 17.5, 15.0 | |
| The long tail, from 90% to the last | 4.5, 8.2, 8.1 | |
| **One read,** in ms: typical; the slowest 1% from; the worst | 0.07, 0.06, 0.08; 1.4, 1.3, 1.6; 385, 423, 371 | |
| **In phase 1, the publisher** computes on this many of its 8 cores | 4.5, 5.8, 4.5 | |
| Its CPU-s: own code; the kernel | 16, 26, 18; 27, 33, 18 | 21 in all |
| It sends, in MB/s, and never waits for a disk | 70, 63, 82 | |
| **Each origin** computes on this many of its 8 cores | 3.6, 3.4, 4.1 | |
| Its disk is busy; reading this many MB/s | 72%, 56%, 73%; 1,231, 1,210, 1,584 | |
| It sends, in MB/s | 74, 68, 87 | |
| **A machine of two hosts** computes on this many of its 4 cores | 1.6, 1.0, 1.2 | |
| It receives, in MB/s, and otherwise waits for the publish | 63, 22, 25 | |
| **In phase 2, up to the 90%, a guest** thinks | 3.3 | 3.3 |
| It waits for reads | 1.40, 1.28, 1.53 | |
| For writes | 0.28, 0.27, 0.28 | |
| For flushes | 0.45, 0.45, 0.50 | |
| Its machine computes on this many of 4 cores; the two nodes' part of that | 1.5, 1.5, 1.5; 0.84, 0.77, 0.82 | |
| Its disk is busy; it receives, in MB/s | 19%, 20%, 22%; 5, 4, 4 | |
| Each origin computes on this many cores; sends, in MB/s | 1.2, 1.1, 1.1; 1, 1, 2 | |
| **The last 10%** wait for reads; writes; flushes | 2.8, 2.7, 2.9; 0.5, 0.5, 0.5; 0.8, 1.0, 1.2 | |
| The MB that such a host fetched while it booted; the others' | 49, 24, 26; 53, 11, 22 | |
| CPU-s that the hypervisor stole from its machine in 32 s; from the others' | 22, 22, 22; 4.6, 4.5, 5.9 | |
| The same for the last eight hosts | 20, 46, 55 | |

### How the limit was counted

The phases cannot overlap, since no guest may start before the name is bound. The publish is the largest of these floors, which can overlap:

| Floor | Seconds | From |
|---|---|---|
| Reading the file | 0.6 to 1.2 | Measured: eight `dd` on each publisher, which took 4 to 7 CPU-s |
| The publisher's processors | **2.7** | An estimate: 21 CPU-s on 8 cores. That is 0.3 CPU-s for each GB that is read and hashed, and 8 for each GB that is compressed and sent (1.6 GB), as measured earlier on one machine with a 4 GiB image |
| The new bytes' way to each origin | 1.0 | 0.63 GB at 5 Gb/s |
| Rereading the reused pieces, which promise 6 requires | 2.6 | 11.4 GB, dealt between two disks, at the 2.2 GB/s that they gave while busy in runs 2 and 3. Today each origin reads all of it, which takes 5.2 |

The boot's floor is the guest's own 3.3 s of thinking. So the whole wait is 3.5 to 4.3 times the limit, and the 90% mark is 2.5 to 2.9 times.

## What it says

1. **Half of the wait is the publish, and nothing in it is full.** The publisher uses 4.5 to 5.8 of its 8 cores, the origins' disks are busy for two thirds of the time, and the links carry about a tenth of what they can. All 400 hosts wait.
   The publisher spends 36 to 59 CPU-s where 21 should do, and half or more of that in the kernel, although a plain reading of the file costs it 4 to 7. It was not profiled, so the cause is open. A guess is the first touch of memory, which is dear on these VMs.
   From the end of its reading, when it prints its remark on the file, until the name is bound, 1.2 to 1.3 s more pass.
2. **The swarm is not what a guest waits for.** Origins and links are idle during the boots, and a host fetches only 11 to 53 MB. A guest loses 2.0 to 2.3 s to its own node, on a machine that is 40% busy: two thirds in reads, and one third in writes and flushes.
3. **The last hosts are on slower machines.** They fetch little or no more than the others, and no fault hit them. All three kinds of request slow down together, both hosts of a machine finish together, and the hypervisor steals four to five times as much from them.
   The last two of runs 2 and 3 were only 21 to 23% busy, and waited 3.2 to 4 s for flushes, which never leave the machine. They are not always the same machines: those hosts had booted in 8.2 to 9.2 s from a local disk a few minutes before, when the median was 8.2.
   A boot is thousands of round trips between two processes, and each probably waits for a stolen processor. So only fewer wake-ups, or fewer requests, can shorten this tail; no other host can do that work.

Even with a publish at its floor, these machines' slowest guest would miss 10 s, while 90% would just meet it.

## Mistakes, and what is missing

- **The local disk's run was spoilt.** It took 8.2, 11.4 and 23.1, but the idle nodes were meanwhile placing the hot set that the first boot had taught them, at 96 MB/s a machine. It is no yardstick. Next time, run it before the nodes start.
- That placement had not ended when run 1 began, which is why its hosts received 63 MB/s. It was the quickest run all the same.
- `timeline` hashes for a moment before the start to tell a slow machine, but the guests were making their traces then. Stolen time was the better sign.
- Four hosts had run a trial alone beforehand, and so held more of the image than their share.
- A first image, the large farm and a storm with failures were not run. One publish of the first image took 65 s, with four hosts, and 262 CPU-s.
