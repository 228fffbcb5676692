# Reading beside sending

## The question, written before any machine was borrowed

[On three machines](where-the-time-goes-2.md#the-publish-of-30-gb-with-no-hosts), the publisher kept only four or five of eight cores busy, recipes seemed to lose, and the direct route was chosen where it lost.
The code shows a cause for each, but one machine has neither those links nor origins with disks of their own. With the causes gone, is the publish there bound by the link, the origins' disks or the processors?
And do recipes and the route now come on where they gain? A publisher and two origins are the smallest farm that can say.

## What the reading waited for

| Cause | Change |
|---|---|
| A goroutine that waited to hand over a new piece kept its place among the cores. New pieces come in runs, so a run stopped the reading, and the link idled between runs | A share of pieces is compressed, gives its core back, and then waits. The reading may run 4 GB ahead, in place of 1 (1b725cfb) |
| With every thread hashing, Go looks at sockets only every 10 ms. Each round trip took that long, and a quick link looked slow | The publisher has two spare threads (a6867449) |
| The direct route cost the publisher a second encryption and a second pass through the kernel, and was chosen whenever the publisher kept up | Relaying stays unless the links are full (c716be33) |

`CORES=8 bench/rebuild.sh` with 30 GB in memory, on a 32-core machine with no limit on the links. **Its host withheld processors throughout,** so compare only within a round. Each row adds to the one before.

| Build | Bootable, s, in three rounds | MB sent | The publisher's CPU-s |
|---|---|---|---|
| 2bf03903 | 8.73, 10.94, 7.55 | 1,100 to 1,200 | 48, 51, 44 |
| The reading goes on | 6.69, 11.68, 7.35 | 1,200 | 44, 51, 44 |
| Spare threads | 6.18, 9.90, 6.95 | 1,200 | 43, 49, 44 |
| Always relaying | **5.69, 9.22, 6.31** | 627 | 40, 46, 42 |

That is 0.65, 0.84 and 0.84 of the time, with 7.1 of 8 cores busy in the quietest round. Behind a link of 1 Gb/s, whose floor is 5.3 s:

| Build | Bootable, s | MB sent |
|---|---|---|
| 2bf03903 | 8.49, 10.53, 10.44 | 807 to 889 |
| The reading goes on, with the first repair of the route | 8.86, 9.24, 9.68 | 645, 937, 948 |
| The same with spare threads | 9.20, 8.93, 10.12 | 941 to 945 |
| Always relaying, and no recipes | **6.15, 6.64, 7.73** | 627 |
| Always relaying, with recipes after each slow batch | 6.57, 6.98, 7.04 | 576 to 589 |
| The same, but only behind a queue of 16 MB, which never came | 6.54, 6.71, 6.82 | 627 |

## The route

Two faults chose the direct way where it loses half. A batch got its way when it joined the queue, so with 24 batches under way a lap timed the *other* way's batches.
Repairing only that did not help, as the table shows: a direct lap won whenever the publisher had not filled its wide window.

A lap now counts only its own way's batches, and only the time in which one was being written. The direct way is tried only after a lap on full links, and kept only if it fills them too. It is tried against relaying every 20 laps, since a wrong verdict for it costs most.
So a publisher that is short of processors now relays, where the test of the route had wanted the direct way.

## Recipes

A recipe costs the publisher two decodings and a second compression, and each origin a whole compression. At 1 Gb/s on 8 cores that takes as long as it saves. They now come on only if all of these hold:

- The link carries less than 10 MB/s for each of the publisher's cores. The time allowed to a batch grows with the queue before it, so a wide window no longer keeps them on.
- The publisher has no room for another batch. Otherwise its processors are the limit.
- At least 4 MB wait for the link. Behind less, the link would idle while the batch was shortened.
- They have saved something lately. After 16 useless batches in a row, as in a first image, they rest for up to 32.

These conditions were not timed apart.

## The answer from three machines

Each had 8 cores. The file was in memory, and each origin had packed the last release for itself, on its own disk. Plain TCP carried 224 MB/s to one origin before the runs and 143 after, and 368 and 294 to both together.
**One origin's VM lost about half of its processors to its host, and so did its replacement.** Runs are in their order, and the builds took turns.

| Build | The last question is answered | All is sent | All is reread | Bootable |
|---|---|---|---|---|
| 2bf03903, first VM | | | | 6.31, 7.96 |
| With recipes below 2 Gb/s | 5.9, 5.9 | 7.1, 7.2 | by then | 7.60, 7.76 |
| No recipes, relaying | 5.3, 5.2 | 6.5, 6.6 | by then | 7.06, 7.10 |
| No recipes, direct | 5.2 | 6.1 | by then | 6.55 |
| No recipes, relaying, and no bound on reading ahead | **3.6** | 6.9 | by then | 7.45 |
| 2bf03903, second VM | | | | 8.57, 7.33, 6.55 |
| c716be33 | 6.4, 5.9, 5.5 | 7.6, 7.2, 5.6 | by then, by then, 6.7 | 8.15, 7.77, 7.06 |
| Always relaying | 5.3 | 5.5 | 6.2 | 6.43 |
| Always direct | 5.8 | 5.9 | 6.8 | 7.04 |

**These machines show no gain, since the origins were the limit.** At first the starved origin could not take the pieces. That looks like a slow link, so recipes still came on in the first two runs of c716be33, and gave it more work.
Once it kept up, the disks decided: they read 1.1 and 1.6 GB/s, so the reused 11.5 GB need 4.3 s, and took over 6. The publisher needed 30 to 36 CPU-s, or 3.8 to 4.5 s.

A first image of 30 GB took 92 s and relayed 99% of its 12.4 GB, which is 135 MB/s beside plain TCP's 143. 2bf03903 was stopped unfinished after 100 s. There was one run of each. The machines took 7 core-hours.

## The publisher's processors

This is a profile of a next release on tmpfs. **Nothing here was cut,** but for the second sending.

| Share | Work | Why it stays |
|---|---|---|
| 35% | zstd, on the 5% that is new | Its output decides the digest. The origins could compress instead, but each would then need what the publisher needs now |
| 25% | BLAKE3, at 4.7 GB/s in its inner loop | It is already 16 lanes wide. A quicker hash can be forged, or needs a secret and notes from the last publish on the same machine |
| 17% | The copy out of the page cache | [Mapping costs more](first-pass.md#what-lost) |
| 9% | XXH3: the cuts, the hints and, on tmpfs, the proof | Each has its own extent or seed, and all run in the core's cache |
| 4% | Reading and hashing the new pieces again | A store must not record a content that the piece lacks |
| 6% | Questions and sending | |

So 8 cores need about 4 s, and the 2.7 that was estimated needs 12. Only [following the build](following-the-build.md) takes this work off the wait.

## `landing`

40 hosts on 32 cores. The builds are 1e59518f with the trial of stretches, which is below. 7247799c ran once, on another such machine.

| Build | Until guests attach, s | The whole wait |
|---|---|---|
| 7247799c | 3.95 | 10.86 |
| Defaults; the first was the machine's first storm | 2.00, 2.50 | 9.69, 9.32 |
| No rule of crowding | 2.21 | 9.06 |
| That, and recipes from the first batch | 2.36 | 8.86 |
| Each stream has verifiers of its own | 2.46 | 9.17 |

**Both targets are still missed,** at 0.51 to 0.63 and 0.86 to 0.89. The defaults' two runs span every variant's attach, so the rule of crowding is not shown to matter, and stays.
The boots alone take 6.5 to 6.9 s, so a whole wait of 0.7 needs a publish of 1 s, which is under the links' floor of 1.1. `fresh` was not run again.

An origin's peak memory was 248 MB in the one run that recorded it, against 320 to 460 before and 85 in 7247799c. A profile of allocations showed large buffers being made again and again:
a `sync.Pool` keeps one for each processor, and drops it after two collections. They are now in free lists, as are libzstd's encoders (af0acaef). The streams of all uploads also share one bound on verifiers, which had been three times half the cores (1e59518f).
The two were not measured apart. Recipes still add about 130 MB on a store of 30 GB, part of which is the index of donors.

## Rereading

**Beside guests on nbdfuse, the disk is the limit.** `bench/busy-origin.sh 2GiB` with that disk, on 32 cores, took 0.76 s when idle and 2.51, 2.53 and 2.50 beside 16 guests, or 3.3 times as long. They got 1,413 reads a second, and the worst took 28 ms.
With no Swarmboot at work, `fio` read 1,505 MB/s there in eight streams of 1 MiB. Beside random reads like the guests', it read 555, and those got 2,292 of the 3,200 a second that they asked for.
So the disk's own ratio is 2.7, and 1.5 could be had only by starving the guests.

**The row for 16 GiB on disks of 1 GB/s still has no figures.** It was run with `DISK=1000 CORES=8 bench/rebuild.sh` and with `bench/changes.sh`, and both were stopped by time limits of 200 and 110 s.
On that machine `bench/device` logged a line for each read of 1 MiB, which had pushed the results out of the output that was kept. Send its standard error elsewhere.

**Dealing in stretches was tried, and taken out** (8d08cb0d). Two origins pack pieces differently, so the guess was that they read much twice when they meet in every small batch. The trial dealt runs of 4,096 found pieces in turn, and let an idle origin take the other's newest.
With 3 GB on disks of 300 MB/s, whose floor is 1.9 s, it took 3.02 and 2.96 s against 2.87 and 3.09. A variant whose verdict waited for the stretches took 2.89 and 3.00.
Both origins read the first stretches while they had nothing else, and such an image has only twelve. The run that could have told was the lost one of 16 GiB.

**Hosts' readings were not built again.** [That trial](rereading.md#hosts-that-read-their-shares-built-and-taken-out) is still the only design that beats the disks, and it still weakens promise 6.
A host can keep a checksum in place of a piece, so only a fresh challenge would stop a liar, and checking that without reading needs a secret tag for every stored piece. Even then, a cache may drop a piece before the origins have mended from it.

## What is still wrong

On a farm of 100 hosts, a release was bootable after 6.4 and 8.5 s, with the origins' disks 95% busy. One of three releases there still went the direct way, and a first image sent 17 GB for its 12.
Where the origins are the limit the two ways tie, and a tie goes to the direct way. Whether that cost time was not measured.

## Pages wait for their pieces

An index page could overtake its pieces, and hosts that were then refused each asked the origin (N3340). Recipes make that likelier, since a page goes whole while its pieces take a detour.
An origin now shows a page only once it can serve the page and all its pieces. The test that had been given a delay runs without it again, and passed 40 times of 40. A new test sends the page first, so the script that repeated the old one is gone.
One origin can still show a page while the other lacks a piece of it, for as long as the relay takes.
