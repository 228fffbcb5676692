# Starvation: one measured signal

This overturns the last two sections of [overload.md](overload.md), and the patience of [scheduler.md](scheduler.md).

## The problem

Six places guessed from the clock whether a host was short of processors, and a slow link or disk fooled each of them. Three ways to tune
patience had each traded false suspicion on a starved farm against late reads after a crawl.

## The signal

`pressure` sums `/proc/self/task/*/schedstat`. It counts only this process's threads, so affinity, quotas and neighbours need no special case.
The kernel's pressure files were not used: they describe a cgroup or the machine, and many nodes may share either. Stolen time is not counted.

| Measure | A node that fills its cores | 3 busy nodes a core | 27 a core | Verdict |
|---|---|---|---|---|
| Wait for each turn | 0.25 ms | 0.8 ms | 0.45 ms | Built first, and wrong. Go's monitor thread takes most of the turns, and the kernel favours sleepers |
| Wait for each second | 1.4 s | 1.7 s | 1.0 s | It only counts the threads |
| Wait for each millisecond of running (chosen) | 1.2 ms | 6 ms | 25 to 70 ms | 60 to 170 ms with 1,003 nodes on 56 cores |

- A sample costs 170 µs with warm caches. Five a second were 4.4% of a starved node's time, so a starved node takes one.
- [Short turns](awake.md) put a node ahead of its guests, and its wait on the starved farm fell to 6 to 8 ms. So "starved" begins at 4 ms, and not 10.
- `health.Pauses` stays, for reports only. A stopped process waits for no processor, so the kernel's count does not see it. For the same reason
  the scheduler skips one tick that comes late, in place of `resumedAt`.

## Patience from the present

Every average of past pings was removed, since each had outlasted its cause in some test. A peer is now late beside the answers that
arrive during its own lag, and an origin beside the other's waits of the last 800 ms. Pieces already carried their wait at the origin, so
that costs no packet. Pongs carry the host's starvation in a field that was unused, so the wire's version is unchanged, and a farm of both builds ran.
That field has since [been dropped](#what-each-rule-buys).

| Simulated | efbb8a3 | Now |
|---|---|---|
| 60 starved hosts: bytes from origins, over a sound farm's | 1.43 | 1.01 |
| Reads wait about a second at the origins: copies of a piece | 1.039 | 1.000 |
| Origins pause in turn under 12 heavy guests: worst read | 2.05 to 2.09 s | 1.23 to 1.33 s |
| The price: a silent host is suspected after (scripted) | 140 ms | 300 ms |

What each step gained, and what failed:

- **The first ping comes after 200 ms, and a piece counts as a pong.** A host that took 22,000 pieces through a full link sent no ping but the two
  that start its origins' links. With waits of about a second, hosts still send most of a ping for each piece.
- **One peak that expired** stood for an origin's queue at first. It hid the later, lower waits, and 800 ms later the queue seemed empty: 1.03 to 1.045 copies.
  A sliding maximum gave 1.001.
- **A root reported its whole wait as the origin's.** Time lost on a paused origin was then laid to the other, and excused the paused one: 2.13 s.
  It now reports the request that was answered. So a guest's statistics count a relay's wait for a failed origin as a wait for peers.
- **Giving each new request 100 ms before the deadline** took reads beside paused hosts to 550 ms, over their test's limit. Only the first gets it.
- **Adding the round trip to patience** moved suspicion to the next tick. It now counts only when it is over 50 ms.
- **Stretching a deadline as far as patience** left the starved farm at 1.06. Three times as far, for three hops, gave 1.01.
- The check that switches each rule off found a fault: a starved host's ticks were so far apart that an origin's pong was always too old to act on.

## The budget

A plain bucket that successes refill would break promise 4: when a peer stops, all of a guest's requests come to wait for it, and nothing succeeds.
So a second request is refunded if it brings the piece, and charged again if the first source sends it too. A real fault then costs nothing, and
the budget only limits how many requests move at once. It cannot protect the origins, since a tenth of 400 hosts' pieces is more than they send in all.
The rule on their queues does that. The budget never ran low in a measured storm, so only its scenarios show what it does.

## Starved farms

**1,003 nodes on seven 8-core machines,** with two more as origins: `gen:30GB`, `--scale 0.02`, 128 MiB caches, and a plan from three full-size boots, so each host
fetches 45 MB for 28 MB of reads. Traffic ran through tunnels on the same cores, and the machines differed by up to a factor of two. One run each, of 424,000 reads.

| Machines | Build | Slowest, median boot | Reads over 2 s | From origins, GB | A host's suspicions; its second requests |
|---|---|---|---|---|---|
| Earlier ones | efbb8a3's scheduler ([overload.md](overload.md#the-cause-on-separate-machines)) | 71, 47 | 6,700 | 2.9 | 97; 958 |
| First set | Now, but never short turns | 44, 34 | 2,590 | 0.80 | 5; under 1 |
| Second set | Now (ca29332, with counters) | 49, 32 | 2,759 | 0.75 | 5; under 1 |
| Second set | de13a33 | 60, 44 | 3,251 | 0.93 | |

The aim for bytes is met. The aim of half of de13a33's late reads is missed, at 0.85. Overload no longer adds load: a host made under one second request, and
waited 60 to 140 ms for each millisecond that it ran, so 20 ms of queued work is a late read. Holding bulk prefetch back on a starved host [met the aim later](#a-starved-host-prefetches-less).

Two more runs began by mistake while the nodes were still starting, up to 24 s before a host was ready. One had short turns throughout: 68 s, and 7,035 late reads. In the other,
with today's build, 145 guests had not finished after 100 s, and the slowest machine took twice as long as any other. The origins sent 0.74 and 0.69 GB. de13a33 was not measured in that state.
Each host made 130 to 290 dials for its 70 links, nearly all while the farm was joining. That was not pursued: a farm of 1,003 is ready in 5 to 9 s, against 7 to 12 for de13a33.

**200 nodes on 7 cores:** `lab storm --hosts 200 --rack-size 20 --image gen:4GiB --scale 0.04 --tmpfs --node-flag=--cache-size=128MiB`, with the origins on an eighth core.
The three builds ran side by side on an otherwise idle machine of 32 cores, and changed cores between the three rounds.

| Build | Slowest boot, s | From origins, MB | CPU-s a node |
|---|---|---|---|
| de13a33 | 56.7, 38.6, 36.4 | 340, 309, 310 | 1.76, 1.23, 1.17 |
| efbb8a3 | 87.4, 48.5, 45.0 | 1,045, 303, 319 | 2.75, 1.50, 1.39 |
| The new scheduler, with short turns | 88.8, 62.1, 55.4 | 256, 270, 270 | 2.26, 1.90, 1.70 |

The bytes were met, and the time was worse than ever. The cause was short turns: with 50 nodes on 2 cores, two crossed pairs took 60 and 54 s with them, and 47 and 38 without.
A starved node now gives them up.

What was left was the cost of a request on a crowded core. The scheduler's tick was 1.4% of a node's time, Go's monitor thread 16 to 23%, and Go's scheduler 14 to 20%.
Times on a shared machine varied twofold between runs, so variants were compared as the nodes of one farm: 80 on 3 cores, one run. A first try showed no difference, because its script gave every node the same variant.

| Variant | efbb8a3 | New | Timer slack of 2 ms | One P | Both |
|---|---|---|---|---|---|
| CPU-s a node | 1.65 | 1.54 | 1.15 | 0.96 | 0.86 |

So a node keeps to one P from a wait of 20 ms. With 50 nodes on 2 cores, side by side on a busy machine, the slowest boot went from 44 s to 25, and was 26 in the next two runs. A connection that has a thread of its own then
skips the wait that Go's scheduler is not told of, which would hold the only P. The limit is far above 4 ms, because where a node has no cgroup of its own, fewer threads get a smaller share of a busy machine.
The timer slack was not kept: changing it for another thread needs a privilege. The 1,003 nodes were measured before this change.

The 200 nodes again, in the same way, with both changes. The machine's host took about 2% of its time.

| Build | Slowest boot, s | From origins, MB | CPU-s a node | Reads over 2 s |
|---|---|---|---|---|
| de13a33 | 62.6, 48.1, 47.8 | 520, 316, 313 | 1.95, 1.51, 1.50 | 52, 38, 5 |
| efbb8a3 | 86.2, 63.9, 60.8 | 1,086, 347, 319 | 2.73, 1.98, 1.89 | 56, 11, 23 |
| Now | 50.2, 29.0, 29.2 | 271, 270, 270 | 1.49, 0.84, 0.84 | 184, 8, 7 |

Both aims are met: 0.6 to 0.8 of de13a33's time, and 0.5 to 0.9 of its bytes. The first round's 184 late reads are not explained for certain. All three builds were slow in that round, as they were in
the first round before, and so was the first of the runs below, whose nodes also took three times as long to start. These VMs pay their host for a page's first touch, which is the likely cause.

## A starved host prefetches less

The 1,003 nodes ran again as above, on seven new machines with two origins of 4 cores. de13a33 had published the image, and a storm began only once every node was ready.
The builds took turns, and no byte was wrong. The variants were trial builds of 3eb0f9a, which acted from a wait of 4 ms.

| Build | Slowest boot, s | Median | Reads over 2 s | From origins, GB | A host received, MB | CPU-s a node |
|---|---|---|---|---|---|---|
| de13a33 | 52, 50, 53 | 37, 39, 40 | 2,801; 2,685; 2,837 | 1.03 | 46 | 1.3 to 1.4 |
| 3eb0f9a, which keeps to one P | 39, 35, 34 | 27, 26, 23 | 2,272; 1,142; 943 | 0.71 to 0.81 | 45 | 0.8 to 0.9 |
| One bulk piece in flight for each delegate | 39 | 27 | 1,309 | 0.82 | 45 | 0.96 |
| No bulk but the host's own share (chosen) | 33 | 18 | 543 | 0.80 | 18 | 0.57 |
| No bulk at all (c80f00d) | 22, 25, 24 | 15, 17, 15 | 116, 117, 119 | 0.81 | 17 | 0.5 |

The aim of half of de13a33's late reads is met. One P alone gave 0.81, 0.43 and 0.33. Smaller windows gain nothing, since the work is the same. Much of the rest comes from this farm's plan,
which is far larger than its boots. Of the late reads that were traced, six in ten were a guest's first, which waits for index pages one after another while the hosts attach.

The best row was not chosen, because it fails where the origins are the limit, as they are in the main job. With nothing fetched ahead, their links stand idle while the hosts wait for a processor.
These farms have a plan of the right size: `lab storm --image gen:1GiB --scale 0.04 --tmpfs` with 128 MiB caches, each on 2 cores of a busy machine, side by side. The cells are the slowest boots.

| Farm | 3eb0f9a | No bulk at all | Only its share |
|---|---|---|---|
| 30 hosts, origins at 25 Mb/s | 23.3, 25.1, 23.6, 22.0 | 27.5, 29.1, 26.9, 23.7 | 23.6, 24.8, 22.5, 22.7 |
| 30 hosts, no cap | 15.9, 14.8, 16.2, 13.0 | 15.0, 15.7, 13.9, 11.2 | 18.9, 13.9, 13.1, 12.5 |
| 44 hosts, no cap | 31.4, 33.3 | 30.8, 31.5 | |

Holding back had a fault that the simulator found: the backlog kept pieces that had long arrived, and guesses could pile up behind them until it was full. Both are now dropped.
The rule as kept begins at 6 ms, where starvation alone makes an answer late, so that a host that only fills its own cores stays well clear of it.

The rule as kept (b358a7f, which also had [inlets](inlets.md)) then ran on seven other machines, with origins of 8 cores, in this order. Each run of it was slower than the one before, most of all on one machine, and the cause is not known.

| Build | Slowest, median boot | Reads over 2 s | Over de13a33's | From origins, GB |
|---|---|---|---|---|
| b358a7f | 29, 19 | 467 | 0.15 | 0.82 |
| de13a33 | 64, 43 | 3,108 | | 1.06 |
| b358a7f | 38, 20 | 941 | 0.30 | 0.83 |
| b358a7f | 49, 24 | 1,281 | 0.41 | 0.83 |

### Full boots

1,000 hosts with a full boot each [once ran on 40 machines](separate-machines.md#a-thousand-nodes). Seven machines hold 175 at the same density, with 800 MiB caches. One run each:

| Build | Slowest, median boot | Reads over 2 s | From origins, GB | CPU-s a node | Its memory, MB |
|---|---|---|---|---|---|
| de13a33 | 49.5, 45.3 | 0 | 3.5 | 8.4 | 167 |
| 3eb0f9a | Over 48, 43.5 | | 2.6 | 8.4 | 905 |
| No bulk at all | 54.6, 41.3 | 0 | 2.7 | 7.4 | 933 |

The script replaced 3eb0f9a's origins at 48 s, with 22 guests still booting. The 54.6 s were on a machine that lost 6% of its time to its host; on the other six that build was quicker than de13a33 on four.
So the median is a little better than de13a33's, and the slowest boot is not shown to be.

## What each rule buys

`health.go`, `peers.go` and `deadline.go` had 548 lines. With the three files that were split off or added, they have 642, so the aim of a smaller scheduler is missed. A scenario shows only that a rule acts.
To see whether it pays, each of about 60 rules was switched off in 13 to 16 kinds of simulated farm: failing, crawling, starved wholly or in part, distant, and short of bandwidth at either end.

| Without this | What gets worse |
|---|---|
| Pings for late requests | Origins pause in turn: the worst read goes from 1.2 to 3.1 s. Crawling hosts: copies of a piece from 1.02 to 1.33 |
| The deadline's request to an origin | A tenth fail: the worst read from 0.84 to 1.9 s |
| That origin must have just answered | The same, to 1.3 s |
| Patience follows the others' answers | Every link is thin: copies from 1.11 to 4.0 |
| Prefetch causes no ping for 1.5 s | The same, to 1.47 |
| The memory of the origins' queues (`queues.go`) | Busy origins: copies from 1.00 to 1.24 |
| An origin is late only beside the other | The same, to 1.08, and a third more events |
| A relay's pong excuses it | The same, to 1.04, and a quarter more events |
| Pings thin out; relays are pinged later | 10% and 6% more events there |
| A trickle of pieces is no pong | A host and an origin crawl: the worst read from 2.3 to 2.9 s |
| Starvation stretches the deadline | A starved farm: copies from 1.01 to 1.14 |
| Prefetch keeps its place; deadlines double | A plan from slow origins: 11% more bytes from peers; 4% more from origins |
| Redials back off, but hurry for a guest | A third more events when most have failed; the origins' return is noticed 1.7 s later |

The simulator has no hung disk, no TCP and no cost for a handshake or a packet. So it says nothing of the rules for mute peers, dead paths, strangers and saved pings, which came from
[real](scheduler.md#what-failed) [runs](overload.md#recovery) and stay. Probation that doubles gains nothing beside a crawling peer, and stays for a mute one, which would otherwise be trusted again every 200 ms. The budget never ran out.

Two things bought nothing in any farm, and are gone: a peer's word that it is starved, since the pong that says so is the one that is late, and extra time for a distant peer. Keeping links alive lost its own clock.

One rule did harm. A silent link's path was tested with a second ping, whose pong then passed for the next ping's, so a full link seemed quick. It is now tested with a message that gets no answer.
A host at 2 Mb/s took each piece from the origins 1.38 times, and now 1.16, and its worst read went from 53 to 28 s.

## One relay no longer tells of queues

The waits that relayed pieces carry count only as far as most relays agree, since a slow one inflates them
([N71](bugs/N71-slow-host-delays-others.md), [N213](bugs/N213-full-origins-send-second-copies.md)).
