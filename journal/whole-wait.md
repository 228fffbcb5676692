# The whole wait on separate machines

## The questions, written before any machine was borrowed

No figure so far has the publish and the storm in one run at the main job's size. On one machine of 32 cores, 40 hosts' guests fill the processors, so a
warm boot takes 7 s where it thinks for 3, and the publisher, the origins and the hosts take cores from each other. These questions need machines of their own:

1. With a 30 GB image, and cores for everyone, what does the wait consist of? That does not depend on the number of hosts, so 40 hosts answer it.
2. What does 400 hosts add to it, for a next release and for a first image, beside bd3661c? The targets are 10 s and 70 s.
3. What do a tenth of the hosts and an origin cost, if they die at the peak?
4. Do 1,000 nodes keep reads under 2 s when they have processors?

`bench/machines.sh` is the method. Every guest calls `attach` at the moment when the publish begins, so the slowest boot is the whole wait.

A fifth question came from the answer to the second: what does it gain if hosts fetch a release's hot pieces while another host is busy? Its cost is round trips between
machines, so 40 hosts on their own machines answer it.

## The farms

Hosts were 4-core VMs (AMD EPYC, 16 GB), each with two nodes and their four guests: 20 machines for 40 hosts, and 200 for 400. Two origins and the publisher had 8 cores each.
Racks had 20 hosts. Traffic ran through tunnels on the same cores, with round trips of 2 ms when idle and 5 to 12 under load. One plain TLS stream carried 270 MB/s. Streams to all
200 machines drew 1,100 MB/s from one origin and 500 from the other.

**The raw images have 24 GB, not 30,** since no larger file fitted a publisher's disk. Only the first overlays were on 30 GB. Times are in seconds. No record had a wrong byte.

## What the wait consists of

A rebuilt raw image of 24 GB with 4% new, on 40 filled hosts, in one run:

| Part | Seconds | Its floor |
|---|---|---|
| Opening the file and meeting the origins | 0.3 | |
| Reading, hashing, compressing and sending | 5.6 | 4.9: 32 CPU-s, on a VM that never gave more than about 6.5 cores. The link needs 0.9 |
| Checking that the image is whole, choosing its parent, binding | 0.3 | |
| Compiling its plan, for which every attach waits | 0.35 | |
| The slowest boot | 6.8 | 3.3 of thinking. The same hosts' warm boots took 6.9, and the local disk's 10.4 |
| **Whole wait** | **13.4** | |

So the storm adds nothing to a warm boot, and the publisher's processors are the bottleneck. Ten seconds needs about 20 of these cores there. No such machine could join the farm.

### What was changed

Round trips had been free on one machine, which hid the first two.

| Change | Measured by itself | Outcome |
|---|---|---|
| **Count held segments by their bytes** (10fc01a5). An overlay has thousands of short ones, and each waits for the base's pieces at its edges and then for the origins' answer. Only 32 were under way, and half the cores idled | A 4% overlay on 30 GB was read and sent in 4.45, 4.35, 4.34 and 4.19, against 6.13, 6.05 and 5.38 | Kept |
| Give such an overlay 100 MB more room (37421c5e) | 3.97 and 4.23, around a run of 4.19 | Taken out. 22 CPU-s need 3.4 |
| **Write the early spool in the background** (5fac7944). A dump of the goroutines showed five of eight compressors waiting for its lock | A first image of 3 GB was bootable after 4.95, 4.63 and 4.51, in turn with 6.63, 6.02 and 5.71 | Kept |
| Keep each image's sample for the choice of a parent (0f74ac48). A publish read every image's index, so the step from its last byte to bootable grew from 0.46 to 0.77 over twelve releases | Binding took 0.03 at 400 hosts, where it had taken 0.18. Not alternated | Kept. The first publish after an origin's start still reads them all |
| Compare a release with its parent on two cores (c0d56118) | Lookups waited 0.28 to 0.44 for the plan, and 0.34 before, on other images and loads | **No gain was shown.** Taken out again |

The first guess for the overlay was the tunnel. A run with `--early`, which does not wait for the link, was just as slow.

## 400 hosts

The build was 24af001b with the changes above.

### A next release

Before each run, the nodes restarted on caches that held the last release, and booted it once. A tenth of the hosts, on the slowest machines, had filled only 60 to 99% of it.
The runs took turns, in the order of the columns.

| | Raw file | bd3661c, raw file | Overlay, with `--base` |
|---|---|---|---|
| Median attach | 10.5, 5.7, 5.3 | 15.3, 13.8, 12.5 | 5.0, 4.9, 4.9 |
| The median guest has booted | 17.1, 13.4, 13.3 | 22.4, 20.2, 19.0 | 13.1, 13.1, 13.2 |
| Nine in ten have | 21.3, 17.1, 16.1 | 26.1, 23.6, 22.7 | 16.5, 16.0, 16.1 |
| **The slowest has** | 30.7, spoilt, 29.7 | 39.9, 40.3, 27.7 | Spoilt, 31.3, 21.8 |
| The latest host was ready after | 5.7, 36.1, 13.6 | 19.6, 30.6, 10.9 | 32.3, 16.1, 5.4 |
| Worst read | 0.31, 0.56, 0.57 | 0.63, 0.49, 0.43 | 1.05, 0.53, 0.38 |

**The target of 10 s is missed, and the slowest boots say little about either build.** On a local disk the same guests had a median of 6.7, nine in ten took under 12.3, and the slowest took 26.0.
About five of the 200 machines were three to five times slower than the rest. The schedule was also wrong for them: it left 16 s for the boot before, which took them up to 51. So they began late,
which counts against the run. In the two spoilt runs they were so late that the image had been removed again, and 4 and 8 guests never booted. Next time, run the local disk first, replace such machines, and leave more time.
Why the first raw publish took twice as long is not known.

Those stragglers showed a real fault. While any host's guests were busy, no host fetched anything of an upload. So the median boot took 8.0 where bd3661c's took 6.5, whose publish was slow enough to outlast them.
Now a release's likely pieces yield only to a host's own guests. That was measured by itself on 40 filled hosts, with a 6 GB image, while one more host booted a guest from 3 s before the publish. The builds took turns.

| | Median boot | Slowest boot | p99.9 read, ms | The other host's boot | Whole wait |
|---|---|---|---|---|---|
| Before | 5.55, 5.27, 5.29 | 6.69, 6.99, 6.84 | 10.2, 8.6, 8.6 | 8.68 (cold), 5.52, 5.30 | 9.55, 8.51, 8.52 |
| After | 5.07, 4.84, 4.77 | 7.44, 6.16, 6.24 | 5.1, 4.3, 4.1 | 5.99, 5.26, 6.08 | 9.06, 8.06, 8.02 |

It gains half a second, and may cost the guest that was already booting as much. It has not been run on 400 hosts.
A tester then found that eight wholly new leaves, which still wait, took all the readers. They now have their own.

### A first image

The publisher had 1 Gb/s. This is one run each.

| | Bootable | Median guest | **Slowest** | Safe | Worst read |
|---|---|---|---|---|---|
| `--early` | 36.5 | 83.2 | **96.3** | 146 | 2.09; 3 over 2 s |
| bd3661c | 82.6 | 112.1 | **141.2** | 82.6 | 0.72 |

The target of 70 is missed. The link is the limit: the image is 9.9 GB stored, which takes 79 s, and 800 guests' private reads touch most of it. The link was full from the start until second 86.
On 40 hosts, whose guests read little of the image, boots took 20 s and not 60. So `--early` gains much less on a large farm, and 70 s needs a faster link or less read-ahead: hosts took 9.3 GB from the origins.

Pulled pieces are not kept, so 6 GB crossed the link twice, and safe came a minute later. Keeping and relaying them was weighed and not built. It would mend that, but hardly the whole wait, and
the relay would take from origins' links that guests need when those are the limit.

One more `--early` run was lost to a mistake in its script, which started no nodes. It was bootable after 42.7. bd3661c's guests asked for the image every 0.3 s, since it has no `--wait`.

### Failures at the peak

These are cold storms of 398 empty hosts with a known plan. After 4 s, a tenth of the hosts and one origin were killed: first one origin, and then the other. The runs took turns.

| | Median boot | Slowest | Worst read | An origin's MB/s |
|---|---|---|---|---|
| Undisturbed | 17.3, 16.2 | 27.1, 28.4 | 0.86, 0.71 | 180 to 270 |
| With the failures | 22.5, 18.4 | 29.4, 31.1 | 0.75, 0.68 | 250 to 380 |

The slowest boot takes 1.09 times as long in both pairs, against a target of 1.2, and no read nears 2 s. But the slowest is a slow machine's. The median takes 1.30 and 1.14 times as long, since the origins are this
storm's limit. They still send a quarter to a half of what plain streams do. A machine of hosts and an origin's were lost before these runs, and the new origin filled itself from the other in under 90 s.

## 1,000 nodes

Five nodes shared each of 199 machines, with one guest each, which read 0.3 of a boot and thought for 9.9 s. The one machine that was watched was at most 60% busy. Caches were empty.

| Records | Median boot | Slowest | Worst read | Reads over 2 s |
|---|---|---|---|---|
| 995 of 995 | 19.6 | 45.5 | 1.39 | 0 |
| 972 of 995 | 20.5 | 35.2 | 2.08 | 3 |

**So the 2 s held in one run of two.** The late reads were on three different machines, whose boots were not the slowest, and their cause is not known. The second run began while the first one's slowest hosts were
finishing, and every host had a new identity at an old address. Its other 23 records had not been written when the farm was dissolved, a minute after the start.

## The second round of questions, written before its machines were borrowed

6. How near is the large farm to 30 s? Dense hosts, mixed links, empty hosts and three sites have only been tried one at a time, since a few dense hosts fill 32 cores. A fiftieth
   of that farm (20 hosts) should show its bottlenecks. A fifth (200 hosts) is about the most that fits: past 256 machines the tunnels delay first packets by seconds.
7. Does the simulator predict those two runs' slowest boots within 15%? Its costs are [the ones that were fitted earlier](simulator.md), and are not fitted again.
8. What is the next release's whole wait on 400 hosts, with every host on time? This time a run starts only after the last has ended on every machine. A few more machines than needed boot
   from a local disk first, and the slowest are left out before either build runs.

## A fifth of the large farm

Each host had a VM of its own, with 4 cores for up to 11 guests and 8 cores for up to 64. Every second host was held to 1 Gb/s. Six tenths were beside the origins, three tenths 10 ms away behind 10 Gb/s,
and a tenth 30 ms away behind 2 Gb/s. In each run a twentieth of the hosts began with an empty cache, and another twentieth, which had no guests, was killed after 12 s. A third as many guests again were
running slow boots of the last release when the publish began. The image had 24 GB, of which each release rewrote 12%: about the bytes of 4% of 80 GB. There was one line of images, not eight.
Both builds' daemons ran all the time, each with two origins of its own, and each release was new to both.

### A fiftieth first

On 20 hosts with 315 guests, one run each: 34.0 s (attach after 9.2, median guest 21.7), against bd3661c's 35.5 (10.9 and 27.9). A local disk took 16.5, with no other guests running.

- **The densest host decides.** It ran 53 guests and 17 older ones, and its node spent 1.2 CPU-s on each. The local disk's server spent 1.16. A profile of the node had no large part: 12% flushes, 12% writes, 11% touching new memory,
  10% decoding and 10% sending. So those boots need more cores, and no better swarm.
- **Placement crawled at the far site.** Its window was 256 KiB whatever the distance, which is 8.7 MB/s at 30 ms. Now the window grows with the route's round trip, as the guests' does (b10597a5).
  By itself, in turns on one emptied host: 25, 25 and 24 MiB/s, against 8, 9 and 8.

### 200 hosts and 3,346 guests

The build was b10597a5. The runs took turns, this build first.

| | Now | bd3661c |
|---|---|---|
| Median attach | 15.8, 26.3, 19.8 | 97.5, 44.7, 17.5 |
| Median boot after that | 14.6, 13.1, 12.8 | 21.1, 20.7, 20.7 |
| Nine in ten boots | 24.3, 19.8, 20.3 | 34.3, 34.7, 35.9 |
| Slowest boot | 31.7, 38.1, 36.6 | Over 55.9, 73.0, 71.2 |
| **Whole wait** | **47.5, 64.4, 67.4** | Over 153, 118.2, 88.9 |
| Worst read | 0.47, 0.52, 0.40 | 0.77, 0.86, 1.03 |
| Median host's MB from peers | 466, 396, 401 | 1,022, 1,294, 1,267 |
| Hosts' records | 190, 177, 177 of 190 | The same |

**The target of 30 s is missed.** No byte was wrong. A local disk, with no older guests running, had a median of 10.0 and nine in ten under 18.0, and its slowest boot took 37.4 on a slow machine.
Plain streams to all hosts drew at most 513 and 716 MB/s from the two origins, which sent 3 GB in a run. So the network's floor is under 3 s, or 6 for the far site's link.
Processors are the limit, on the publisher and on the dense hosts.

Four mistakes of method weaken these figures.

- **Only the first pair has every record.** The others lack 13 of the densest hosts, whose folders had outgrown what could be copied back. The farm was dissolved before that was noticed. Those hosts were the slowest of the first run.
- **bd3661c's first run is unfair to it.** It has no `--wait`, so 3,346 guests asked for the image three times a second, and that filled the origins' processors. 52 guests ran out of time. After that one process on each host asked.
- **The publisher's file had most likely left the page cache,** since these VMs hand idle memory back. This build always read it first, with 36 to 65 s of system time, where bd3661c, which followed, had 9 to 13. On the small farm the same publish was bootable after 8.9.
- The third pair began before a few slow machines had finished the run before. One began 30 s late, and is the 67.4. The next host took 46.2.

The first filling also took longer than bd3661c's: about 170 s against 69, all of it at the far site, whose hosts got 2 to 6 MB/s each. The cause was not found. The link between sites gives each sending machine an equal part, which
favours bd3661c's many senders over two origins.

### The simulator

It leaves out the publish and the older guests, so it is compared with the slowest boot after the attach.

| Costs | 20 hosts: measured 24.7 | 200 hosts: measured 31.7, 38.1, 36.6 |
|---|---|---|
| As fitted earlier, to 4-core hosts of two guests | 45.4 | 54.7 |
| Those times 0.53, fitted to the 20 hosts before the 200 ran | 24.2 | 29.1, with a median of 15.0 |

The first row answers question 7 with no. The second is 8% under the one whole run, but 24% and 20% under the others, whose slowest boots were on slow machines. So the manual gives no prediction for the whole farm.
A simulation of the whole, with full boots, was stopped unfinished after 55 minutes, at 37 GB.

## 400 hosts again

The build was 2fa94537. 212 machines booted from a local disk first, and the 12 slowest (9.0 to 12.0 s) were left out. The slowest of the other 200 took 8.9 s, and the median about 6.
Each pair of runs had a new release, and a publisher of its own, which read the file just before each run. Every host was on time, and every record came back.

| | Now | bd3661c |
|---|---|---|
| Median attach | 8.7, 7.7, 8.0 | 14.4, 12.5, 11.7 |
| Safe | 9.3, 9.6, 8.6 | 14.0, 12.1, 11.4 |
| The median guest has booted | 15.1, 14.5, 14.5 | 21.1, 19.1, 18.4 |
| Slowest boot, after its attach | 10.7, 10.2, 9.0 | 10.4, 10.2, 9.4 |
| **Whole wait** | **19.3, 18.0, 17.0** | 24.8, 22.7, 21.1 |
| Worst read | 0.33, 0.42, 0.33 | 0.38, 0.40, 0.38 |

**The target of 10 s is missed,** at 0.79 of bd3661c. The whole gain is the publish's. The origins sent under 0.5 GB while guests waited, and plain streams drew up to 666 and 481 MB/s from them, so the network's floor is about a second.
These machines' floor is the publisher's 4.9 s and the local disk's 8.9, which is 14 s.

Bootable came after 8 s, where the first farm's last two runs had 5.3 and 5.7. Those were other machines, so no run compares the builds. But since then hosts fetch an upload's hot pieces even while others are busy, and they share the origins'
tunnels with the upload and its relay. That is the suspect. bd3661c's publish was no slower on this farm than on the first.

Filling the hosts beforehand was slower again: unfinished after 70 s, against bd3661c's 34. So this build's first run may have begun before its hosts were full.

The first image, the failures at the peak and the 1,000 nodes were not run again. Idle minutes between steps had used up the machines' time.
