# Overload: fair shares, and a way back

## A guest beside scanners

A small read took 3.7 s beside six guests that scanned at depth 64, because every queue served demand in order of arrival.

| Design | Verdict |
|---|---|
| Servers take guests in turn | Not enough alone: the scanners' pieces fill the host's own link, and their late reads go to the origins again |
| Each request carries a due time from its guest's backlog | Not built. It needs no labels, but falls back to order of arrival once a guest's share is below the assumed rate |
| A window for each guest on its own host, and servers take guests in turn (chosen) | The window also bounds the wait of a read that joins a scanner's fetch |

Simulated, with 8 hosts and origins at 1 Gb/s. The slowest read of a guest at depth 1, which needs two index pages first, and of one at depth 16:

| Scanners, at depth 64 with reads of 4 MiB | Before | After |
|---|---|---|
| Six on the same host | 19.8 and 6.5 s | 0.07 and 0.12 s |
| One on each host | 10.0 and 4.3 s | 0.10 and 0.17 s |
| Four on each host | 21.2 and 10.1 s | 0.23 and 0.52 s |

On real processes, six scanners on a 200 Mb/s host left a guest at depth 16 a worst read of 0.31 and 0.38 s in two runs.

## A crawling link

Patience ran while a read's pieces were queued. It now runs only while no origin that may have the piece is linked, and not
while pieces still crawl in. On a 2 Mb/s link, 16 reads of 2 MiB all completed, the last after 93 s, with the link 94% full.
Slow answers keep a silent link only for [a few times as long as they take](bugs/N1103-crawling-origin-keeps-dead-link.md).

## Recovery

Queued read-ahead never expired: after 10 s of random reads and 10 s of rest, 20 simulated hosts still had 540,000 pieces to fetch. Guesses now expire after
3 s. That was the known cause, and it was not enough. The test was 120 real nodes with 8 MiB caches and both origins on 2 cores,
with 32 random reads in flight on each node for 20 s; one run each.

| Step, cumulative | Reads done | The last read ended |
|---|---|---|
| de13a33 | 4,680 after 53 s | Not within 33 s of the load's end |
| Expiry, shares, and the new health model | 2,519 after 58 s | 160 s after it, in another run |
| Older requests ping less; deadlines double; relayed requests never expire; no guesses while a read is late | 7,121 after 53 s | Not within 33 s |
| Ticks and pings slow down as pings get slower | 2,481 after 85 s | Not within 65 s |
| A silent link is kept while its kernel acknowledges | 12,615 | 9.9 s after it, and the farm was then quiet |

An origin gets the same share of the processors as any node that is awake, so 120 nodes that only ticked and pinged left it
a hundredth. Hosts then took its silence for a broken path, and their handshakes used up the rest. `TCP_INFO` tells the two apart.
The remaining 10 s are the 3,840 reads in flight, at the 400 a second that two cores manage. The worst read took 30 s.

## Every host short of processors

On [separate machines](separate-machines.md#a-thousand-nodes), 1,003 nodes on 56 cores booted more slowly than de13a33, with 4,500 to 5,900 late reads against 307 and 1,468,
and three times the bytes from the origins. The suspect was the new deadline, which has no budget. **That was wrong, at least on one machine, and the scheduler's deadline and suspicion are unchanged.**

### Counting first

The model was `lab storm --image gen:2GiB --scale 0.02 --tmpfs` with 96 or 112 nodes on 4 cores, 128 MiB caches, and the origins on a core of their own. A trial build trained the plan on boots
five times as large, since each of the 1,003 received 42 MB for boots of 14. It also counted every request by its cause. The machine was shared, and its times are only for orientation:
de13a33 alone took 14 to 25 s in one setting. The counts are much steadier.

| For each of 112 hosts, with placement off | As it was | With no new memory for decoded pieces |
|---|---|---|
| Requests that a guest's deadline sent to an origin | 1.8 | Under 0.3 |
| Second requests for prefetch or a relay, after 3 s | 226 | 13 |
| Requests that moved because a peer became suspect | 195 | 78 |
| Links dialled to hosts that are no neighbours | 16 | 3 |
| Bytes received twice, MB | 4.5 | 0.9 |
| Late reads in the whole farm; de13a33 had 16 | 261 | 79 |

So the duplicates were real, but the scheduler was right to send them: links did stand still for seconds. There were two causes.

1. **Links waited for memory.** A link decodes a piece as it arrives. When the slab was full, every link that came by bought a slab of its own, before any had been charged to the credit.
   A huge page can cost 5 ms of processor time, and a starved host needs far longer by the clock. Meanwhile the link read neither pieces nor pongs.
2. **Placement began in mid-boot.** A starved boot reads some 20 new pieces a second, mostly from its own host, and it takes 100 to hold idle work back. Hosts placed 25 to 30 MB
   each during the storm, about as much as their boots fetched or more.

Each cause had been guessed, and then ruled out because removing it alone did not help. Also, `--memory 128MiB` does not remove the first: the slabs that hurt are the first ones.

### The fix

- One slab is bought at a time, and a link does not wait for one that someone else is buying. A piece that takes 100 ms by the clock stops decoding ahead for 50 times as long (21afedc).
- In a guest's first minute, a pause between its new pieces puts idle work off by ten times as long, up to 5 s, and so does its attach (4807d64). The price is that placement starts up to 5 s after an attach instead of 1.

| 96 nodes on 4 cores | Runs | Slowest boot, s | Late reads | From origins, MB | From peers, GB |
|---|---|---|---|---|---|
| de13a33 | 12 | 14 to 26 | 1 to 10 | 99 to 112 | 2.8 |
| Before | 1 | 38 | 265 | 616 | 5.7 |
| Before, with placement off | 1 | 25 | 166 | 136 | 3.2 |
| After | 3 | 20 to 35 | 3 to 17 | 110 to 113 | 3.0 |

With an ordinary plan, 250 nodes on 15 cores (`--image gen:1GiB --scale 0.02 --rack-size 16`), the builds ran in turn, twice. The machine slowed down during the second round.

| Build | Slowest boot, s | Worst read, s | From origins, MB | CPU-s a node |
|---|---|---|---|---|
| After | 9.6, 8.1 | 1.3, 1.1 | 170, 170 | 0.50, 0.41 |
| de13a33 | 9.7, 16.3 | 1.0, 1.2 | 170, 167 | 0.51, 0.85 |
| Before | 9.8, 19.2 | 2.3, 6.5 | 191, 374 | 0.52, 0.95 |

**Still missed:** with the oversized plan, boots took about 1.35 times as long as de13a33's in runs made together. The profile is flat. New memory is 4% of it, and Go's monitor and scheduler,
which cost by the second and not by the piece, are 29% in both builds, so any extra work is multiplied. One machine also has no starved tunnels between racks, where the deadline may matter more.

### What else was tried

These were trial builds, with one run each unless a row says otherwise.

| Design | Result |
|---|---|
| Links wait for the one slab that is being bought | 43 late reads, and origins sent each piece 1.34 times. Skipping the piece gives 1.06 to 1.09 |
| Never decode ahead | 11 to 73 late reads in three runs, so no better, and hosts with cores to spare would lose by it |
| A booting guest's piece counts as a hundred | Origins still sent 299 MB: it holds for only a second, and not before the first read |
| Take late ticks as the sign of starvation | Not built. Ticks were late for only 5% of the time, since the kernel favours a thread that mostly sleeps |
| Small pages throughout | 16 s in one run, which looked like the answer, and 29 s in the next |
| Small pages once a host is starved | 7 to 10% quicker in three pairs. Not kept: a slab of small pages cost 0.8 ms against 1.8 to 5.5, but this machine had gigabytes of fragments to take them from, and a fresh one has none |
| The cache looks at lingering pieces every 250 ms, not every 20 | Nothing that three runs could show |

## The cause on separate machines

**This is not fixed.** The two fixes above did not help 1,003 nodes on 56 cores. So a trial build counted each host's requests there, for 30 s. Each row is one run.

| Build | Slowest, median boot | Reads over 2 s | From origins, GB | A host's suspicions | Its repeated prefetch requests |
|---|---|---|---|---|---|
| de13a33, twice | 54.8, 40.4; 52.2, 39.0 | 2,896; 2,539 | 0.9 | | |
| 4807d64, twice | 70.9, 47.4; 70.6, 47.2 | 6,713; 6,647 | 2.9; 2.6 | 97 | 958 |
| Prefetch's deadline stretches on a slow farm | 62.7, 42.1 | 5,238 | 1.9 | 62 | 375 |
| All patience may grow to 5 s | 59.9, 33.4 | 2,969 | 0.9 | 32 | 40 |
| Only patience with hosts may (ce48e7e) | 57.4, 26.9 | 1,802 | 0.9 | | |
| **That, but one prompt pong resets it** (c8bb830) | 83.0, 45.4 | 6,438 | 2.9 | | |

The cause is false suspicion. A starved host's pings take longer than 600 ms, so it goes round its delegates, and the detours starve everyone further.

ce48e7e cured that, and broke promise 4, as the independent check showed in the simulator. After its own link had crawled, a host stayed patient with a neighbour that then failed,
and reads took up to 9.5 s. Its comment said that a guest's deadline would cover this. That was wrong: a guest with 16 reads in flight waits for its share, and each wave gets a new deadline.
The check also found an older miss of the same kind, of up to 5 s when an origin paused too. Resetting the average at any prompt pong removes both (none of 800 runs took over 1.62 s).
At 400 real hosts with a tenth and an origin killed, it took the worst read from 1.55 to 0.74 s, in one pair of runs with equal boot times.

But a starved host does get a prompt pong now and then, presumably from an origin, so the gain above went with it. The promise on sound machines matters more, so that build was kept. What is
needed is a sign of starvation that a slow link cannot give, such as the kernel's count of time that the node's threads waited for a processor.

One 400-host run of ce48e7e with kills took 66 s, against 42 s before it. A fifth of the surviving origin's processor time was stolen in that run, and it was not repeated.

That signal has since been built: see [starvation.md](starvation.md).

## The sizing rule

The manual asked for 2 MB/s a guest, which was only 4 MiB over 2 s. But a read of 256 KiB needs 316 KiB of whole pieces, and the slowest read takes
1.5 to 4 times the mean. The load here is 16 random reads of 256 KiB in flight for each guest, on 1 GiB that does not compress. The processes were real, on
four cores of a busy machine, with BBR and queues of 20 ms. Each cell has the reads over 2 s in each run, and then the worst read.

| Each guest has | Farm | efbb8a3 | Now |
|---|---|---|---|
| 4.2 MB/s of its host's link | 30 guests on one of 10 hosts; 4,800 reads | 7, 69, 69; 2.7 s | 0, 1, 0; 2.02 s |
| The same | 6 guests on one of 5 hosts; 1,440 reads | Not run alone | 0, 0, 0; 1.84 s |
| The same, with three farms on the four cores | The same | 143, 18; 2.55 s | 40, 13, 2; 2.4 s |
| 5 MB/s of its host's link | 25 guests on one of 10 hosts; 4,000 reads | Not run | 0, 0, 0; 1.40 s |
| 4.2 MB/s of the origins' links | 5 hosts with a guest each; 800 and 1,000 reads | 94; 2.9 s | 9; 2.14 s |
| 6 MB/s of them | 10 hosts with a guest each; 2,000 reads | Not run | 1, 2; 2.1 s |
| 8 MB/s of them | The same | 0, 0, 3; 2.14 s | 0, 0, 0, 0, 0; 1.95 s |

At 4.2 MB/s the mean read cannot take less than 1.25 s, so that load is at the edge. The rule is 5 MB/s on a host's link, and 8 on a link beyond the origins.
On their own links, [4.2 MB/s are now enough](bugs/X28-origins-links-need-slack.md).

| Step | What it gained |
|---|---|
| No guesses while a guest's reads back up on its host | The third that the host received in vain was read-ahead. It now receives 375 MB for 377 read, against 480 to 492 |
| A guest's queue goes by the age of the read | A read no longer queues once for its index page and again for its pieces. Real runs could not show it, since this image has few pages |
| Less in flight while answers queue for 100 ms | With full origins, late reads went from 50 to 83 of 800, to 17 to 44 of 1,000. A limit of 200 ms gave 38 and 54; 50 ms with half the least share 15 and 20 |
| A root asks the other origin while its own has kept a request for 200 ms | TCP shares a full link unequally, so one root's connection came to hold everybody's reads for 1.5 s. At 6 MB/s, from 23 late reads to 1 or 2 |

The first row still had a late read in most runs. Thirty guests with the least share of 256 KiB have 7.7 MB in flight, which mostly waits at the peers, and longest for the unluckiest link.
These ran on six cores of a busy machine, with 4,800 reads. The median read was 1.0 to 1.1 s throughout.

| Design | Worst read, s | Reads over 2 s |
|---|---|---|
| efbb8a3 | 2.55, 2.32, 2.40 | 52, 52, 59 |
| 3eb0f9a | 2.19, 1.91, 2.10 | 11, 0, 2 |
| A least share of 128 KiB; of 64 | 1.74, 1.72; 1.61, 1.54, 1.50 | 0 |
| They share 2 MiB while the latest piece queued on its way for 25, 10 or 4 ms | 1.85 to 2.24 in seven runs | 0 to 5 |
| They share it while the last 256 pieces queued among hosts for 25 ms on average (chosen) | 1.63, 1.68, 1.59 | 0 |

A smaller least share is simplest, but by arithmetic 128 KiB leave a guest under 5 MB/s once an origin takes 26 ms to answer. The chosen rule changes nothing for up to eight guests.
The manual still asks for 5 MB/s, which leaves some slack.

Origins now [share their own links by age](bugs/X28-origins-links-need-slack.md). That takes no receipts, since packets are [what an origin pays for](gathering.md).

## A host that stops reading

A link counted as stalled only if it owed a receipt. One whose socket was already full of demand sent none of the prefetch that the window let through, so it owed nothing and
held the window for ever. Now a link is also stalled if it leaves such pieces unsent for 100 ms.
