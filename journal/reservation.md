# One reservation, one window and a circuit breaker

## The problem

The scheduler had 182 pinned rules, and 15 known issues about late reads. Two causes ran through most of them. What a guest might have in flight came from five
estimates, one of them a guessed distance. And a suspect was cleared by a pong, which a crawling machine sends in good time.

A link that merely sagged was never gone round at all. In the simulator, a tenth of 60 hosts falling to 100 Mb/s took the others' boots from 7.2 s to 28.8.

## The design

`internal/swarm/sched/doc.go` has the states and invariants.

- **A reservation.** A piece leaves its host within the guest's share of one window, or else at 4 MB/s. So the promised 5 MB have left within 1.3 s, whatever holds up earlier pieces.
- **A circuit breaker.** A pong earns a suspect one trial request, which another peer is sent too. Two quick pieces clear it.
- **Outliers.** A host is suspect once its pieces have queued for 20 ms plus three times as long as most others', in two round trips running. Overload delays all alike, and so makes no outlier.
- **Earlier pings:** after 50 ms of silence for demand and 200 for prefetch, where they were 200 and 1,500. Once a read is 200 ms old its host pings the origins too, so all hosts find a silent one together.

Deleted: the five estimates, withdrawing guesses, two exceptions for a host's own full link, hedges that doubled, refunds in the budget, and the excuse for a silent link.
That took 186 rules to 167.

## The window

The load is the script of N1105 with [no pacing at the origins](origin-pacing.md): eight guests at 4.3 MB/s each, so the mean read cannot take under 1.2 s. Real processes, with three to eight farms on eight cores.

| The window | Worst read of each run, s |
|---|---|
| Shrinks at a queue of 100 ms, to 256 KiB at least | 1.87, 2.03, 2.55 with three settings of TCP; 2.86 on crowded cores |
| Is what arrived in the last 50 ms, with no feedback from delay | 2.35, 2.80, 3.28; 3.11 on crowded cores |
| Shrinks at 40 ms, to 64 KiB | 1.94 on crowded cores |
| That only while guests are behind, and otherwise follows what arrived (chosen) | 1.63 to 2.29 in eight runs, with a median of 1.97 |
| That, with 3.7 MB/s reserved | 1.63, 1.64, but no better in three other scripts |

The second was the simplest, and passed the simulator's tests of the sizing rule. On real TCP a lucky host's window grows at the others' cost. Reservations take 95% of that link, so a queue that has once formed does not drain,
and it gathers on the unluckiest connection.

## What failed

- **An unconditional reservation** put 16 s of queue on a link of 2 Mb/s, and each piece left the origins 1.79 times. It now lapses while even the quickest answer queues for 200 ms. With the window above that gives 1.03; it was 1.19.
- **One trial within the timeout** (7ce7a2e) cleared a crawling origin every second or two, and the worst simulated read took 1.96 s. Two trials that hardly queue give 1.37 s.
- **A link's first ping had a timeout,** so every distant peer began as a suspect. A pong used to hide that.
- **Hedging without waiting for a fresh pong** made a starved farm's origins send 1.18 times as much. Counting starvation five times in the hedge delay, and not three, gave 1.07.
  But N1104's hosts then waited over a second to hedge while answers took 1 to 17 ms. So three of the five, and part of each timeout, count only as far as answers are slow.
  That gives 1.07, and 1.01 among hosts, where the old scheduler had 1.01 and 1.00.
- Far from the origins, a host's first burst is slower: at 300 ms the worst simulated read takes 1.5 s, and took 1.0 to 1.1. At 600 ms on real processes it is unchanged, at 1.86 s.

## Failures at the peak

`lab simulate --image gen:4GiB --hosts 60 --fault 1s:...`, with an early form of this design. The cells are the slowest boot of the sound hosts in seconds, and their slowest read in ms.

| Fault | Before | After |
|---|---|---|
| None | 7.20, 88 | 7.21, 87 |
| A tenth killed | 7.15, 88 | 7.19, 87 |
| A tenth paused | 7.46, 499 | 7.19, 430 |
| A rack cut off | 7.32, 504 | 7.18, 433 |
| An origin killed | 7.16, 88 | 7.18, 87 |
| An origin paused | 7.28, 552 | 7.26, 455 |
| A tenth sag to 100 Mb/s | 28.78, 506 | 7.22, 447 |

There one origin can carry the storm. Where the origins' links are the limit, losing one has a floor that no scheduler moves: at 750 Mb/s each, 1,281 MB need 12.7 s,
counting the first second of both. The old scheduler took 14.4 s there with a tenth of the hosts failing too, against 10.0 undisturbed.

On real processes, with the design as kept: `lab storm --hosts 20 --rack-size 5 --guests 1 --image gen:1GiB --scale 0.2 --host-mbit 200 --origin-mbit 500 --tmpfs`, on eight cores, with the faults in turn.

| Fault | Slowest boot, s | Worst read, ms |
|---|---|---|
| None | 5.60, 5.66, 5.42 | 275, 263, 398 |
| A tenth killed | 5.55, 5.39, 5.67 | 368, 512, 410 |
| A tenth paused | 5.73, 5.35, 5.54 | 780, 654, 512 |
| A rack cut off, which is a quarter of this farm | 5.59, 5.28 | 647, 500 |
| An origin killed | 6.13, 5.65 | 321, 274 |

An earlier round that shared its cores with another storm had a read of 1,154 ms beside the lost rack. With a tenth sagging to 20 Mb/s, boots took 6.34 and 7.21 s where the undisturbed storm took 4.99.
That was not traced. A sagging host that is left alone passes its trials, so it is probably trusted again several times in so short a storm.
