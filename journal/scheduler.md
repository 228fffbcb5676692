# The scheduler: one lag, one deadline

## The problem

The first scheduler grew a rule for each fault that was found: timed hedges with a budget, and `awaitsCopy`, `withholds`,
`overtaken`, `excusePeers`, `reconsider` and `overdue`. Of 14 rules switched off one at a time, 11 passed every test. A cold read
was three fetches in a row, each with its own clock.

## Pinning it first

Commit cf80f3c gave the old scheduler 65 scenarios, each with a one-line edit that switches its rule off, and a test that
builds each edit and requires the scenario to fail. Three first drafts did not fail: one had a typing error in its edit, one printed nothing,
and the one for `reconsider` took four tries, since a suspect is pinged every 200 ms anyway. The rewrite then changed only seven
transcripts, and their diff showed one bug at once: a pong that was already on its way cleared a mute origin.

Rules that were written later and could not get a scenario were deleted: counting the pongs of repeated pings, and the age of
the oldest open request as a measure of an origin's queue.

## The model

Hedges existed because a caller could not tell a relay that waits for its parent from a peer that sends nothing. A pong now says
how many of the caller's requests the server is relaying. So one number, the lag, covers a silent, a crawling and a mute peer, and a
relay with an excuse needs no hedge, since it judges its own source. A false excuse is left to the read's deadline.

| Scripted case | Before | After |
|---|---|---|
| A mute host | 201 ms | 141 ms |
| A mute origin | 201 ms | 341 ms, which spares an origin with a slow disk |
| Every host of the route claims to be at work | 801 ms, and 5 requests | 401 ms, and 2 |
| An origin returns after 45 s, and the other is dead (real processes) | 2.4 s, as reported | 0.06 to 0.33 s in three runs; 0.61 s after a 3 s cut |

The hedges, their budget and the expiry of relayed requests are gone. Expiry made a request lose its place in any queue longer than 10 s.

## What failed

- **Judging an origin's queue only by how long guests' pieces took.** A host often has nothing open at one of the origins, so it saw no
  queue, and overloaded origins sent each piece 2.34 times. With pings as well it is 1.01 to 1.05 in five runs.
- **Hanging up on an origin after 1 s of silence,** to escape TCP's back-off. On a 2 Mb/s link it cut both origins and failed reads, so it does
  not apply while all answers are slow. Under overload it starved the origins with handshakes: see [overload.md](overload.md).
- **Hedges had hidden a fault in the upload queue.** Prefetch that the window had let through could not be promoted, and waited
  behind a link's demand. With one origin killed, a simulated read at 100 hosts took 2.6 s. Once it could, 0.27 s.
- **Shunning an origin as one shuns a host.** After one damaged piece it came behind an origin that had stopped, and each read waited 400 ms
  for its deadline. Since 6ecd0ae it only comes behind those that work, and the same read takes 31 ms.

## Simulated storms

`lab simulate --image gen:30GB`, one run each, at 523faf7: the slowest boot in seconds, and the slowest read in ms on a host that did not fail.

| Farm | de13a33 | After |
|---|---|---|
| 20 hosts | 7.52, 87 | 7.54, 72 |
| 400 hosts | 9.19, 117 | 9.28, 130 |
| 400 hosts, `--fail kill` | No such flag | 14.61, 277 |
| 400 hosts, `--fail pause` | No such flag | 13.32, 562 |

## The worst read at 400 real hosts

The aim was 0.7 s with a tenth of the hosts and an origin killed. It is missed: two runs took 0.79 and 0.93 s, against 1.92 for de13a33, and the deadline
has since been relaxed again.
The farm was 40 machines of 8 cores with ten hosts each, joined by
tunnels ([separate-machines.md](separate-machines.md)). Even with nothing killed the worst read took 1.1 to 1.9 s, against 0.8 and 1.15 for de13a33.

A trial build logged each piece that a guest awaited for over 300 ms. Of 2,591, all but 25 came in the first six seconds, while the plan's pieces flood the racks, and
four fifths had first been asked of another machine. Pings took 200 to 300 ms, while origins and hosts on the same machine mostly answered in under 10. So the
queue was between the machines of a rack, where a host also retransmitted 700 times. The longest reads had a second cause: one slow ping stood as the origin's
queue long afterwards, and put the deadline off by up to 1.5 s.

One run each. The first four share a build, and the rest a later one.

| Design | Slowest and median boot, s | Worst read, s | Kept |
|---|---|---|---|
| Nothing changed | 20.5, 15.8 | 1.35 | |
| An origin's window is at least 8 MiB | 20.2, 15.5 | 1.07 | No. The guess was that slow receipts shrank it, but the log shows it at 5 MiB with nobody waiting |
| That, a host's at least 4 MiB, and TCP's least timeout 20 ms | 21.8, 16.1 | 1.05 | No; 937 retransmissions |
| The same, with the kills | 22.5, 18.1 | 1.69 | |
| Nothing changed | 21.5, 14.6 | 1.12 | |
| A window for each lane (ea1dc02) | 23.2, 19.3 | 1.69 | No; 794 retransmissions |
| That, and the deadline goes by the latest ping (b851d8d), with the kills | 24.0, 18.2 | 0.79 | In part; see below |
| That, and the first deadline is at most 600 ms, with the kills | 25.5, 18.9 | 0.95 | No |
| The latest ping, without the lanes' windows, with the kills (3398d05) | 30.8, 21.3 | 0.93 | In part |

Runs of one build differ by several seconds, so the lanes' windows may have been judged too harshly. The cap also has a price. In the simulator, overloaded origins then sent 1.43 and 1.37 times the distinct bytes instead of
1.18 and 1.06, and boots took 21 and 30% longer. Going by the latest ping changed both by 1%.

That misled: a real queue comes and goes. In `TestEveryGuestMissesTheSameHead`, with overloaded origins on busy cores, the latest ping alone let each piece leave
1.07 to 1.32 times, over the limit of 1.2, where the peak gave 1.04 to 1.05. Earlier pings now count for up to 50 ms, which gives 1.02 to 1.06 (six runs each).
That can put a deadline off by 400 ms, and has not run at 400 hosts.

The floor on that farm is the deadline of 400 ms and then an answer through a queue of up to 300 ms. Without the queue the aim is well within
reach: the worst read took 0.10 s with one host on each of 40 machines, and 0.30 s at 400 hosts whose racks held the release. Neither run had a kill.
