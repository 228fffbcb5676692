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

RESULTS
