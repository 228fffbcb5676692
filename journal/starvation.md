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
waited 60 to 140 ms for each millisecond that it ran, so 20 ms of queued work is a late read. Holding bulk prefetch back on a starved host was built but not measured, and is not kept.

Two more runs began by mistake while the nodes were still starting, up to 24 s before a host was ready. One had short turns throughout: 68 s, and 7,035 late reads. In the other,
with today's build, 145 guests had not finished after 100 s, and the slowest machine took twice as long as any other. The origins sent 0.74 and 0.69 GB. de13a33 was not measured in that state.
Each host made 130 to 290 dials for its 70 links, nearly all while the farm was joining, which is the next thing to look at.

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

Both aims are met: 0.6 to 0.8 of de13a33's time, and 0.5 to 0.9 of its bytes. The first round's 184 late reads were not looked into.
