# Measuring a host's link

## The problem

With every fourth of 20 hosts at a tenth of the speed, the fast ones took twice as long to boot, since a quarter of their pieces came through the slow
ones. [Slots](slots.md) allow weights, but the weights must come from somewhere. A setting goes stale, and a card's nominal speed says nothing of a
virtual card or a shaped port. The answer is needed before a farm's first storm, which may begin as the last host joins.

## Designs

`lab storm --image gen:1GiB --guests 1 --scale 0.1 --hosts 20 --host-mbit 500 --origin-mbit 1000`, on 8 cores. Times are the slowest boot in seconds.

| | With `--link 50:25%`: fast hosts; slow hosts | Estimates of the slow links | Changes to the roster | Even links, `--spread 4s`; largest upload over the mean |
|---|---|---|---|---|
| Equal shares | 6.50; 8.05 | | 0 | |
| The peak of the host's own traffic (commit 89b05cf) | 5.80, 5.62; 7.77, 7.75 | 53 to 176 | 61, 50 | 2.14; 2.13 |
| **A burst of filler to three hosts (chosen)** | **2.10, 2.10; 7.27, 7.07** | 49 to 63 | 21, 20 | **1.62; 1.14** |

Watching traffic costs nothing, but it measures demand. While the slow hosts hold everybody up, everybody looks slow, and in an even farm
the hosts that boot first look fast and are given the others' shares.

On 32 cores, with recorded boots, 20 hosts at 1 Gb/s and 40 guests, in turns:

| | 0.4.0 | Commit 2fea541 |
|---|---|---|
| Even links | 10.74 (on new memory), 7.99, 7.02 | 7.37, 7.56, 6.70 |
| Every fourth at 100 Mb/s: the fast hosts | 15.19, 14.50, 13.86 | 7.36, 7.03, 6.98 |
| The slow hosts, whose links need 31 s | 35.81, 35.44, 35.19 | 35.67, 34.72, 34.93 |

Other mixes, with the first table's small boots, one run each. Pairs are the fast hosts and the slow ones.

| Links | 0.4.0 | Now |
|---|---|---|
| 4 at 1 Gb/s, 16 at 100 Mb/s | 4.01, 4.90 | 1.18, 3.97 |
| 10 at 300 Mb/s, 10 at 120 | 3.81, 4.12 | 3.28, 3.77 |
| 6 at 10 Gb/s, 6 at 1 Gb/s; the fast ones measured 5.8 to 9.7 | 0.98, 0.98 | 0.94, 0.93 |
| 24 at 200 Mb/s, in racks of 6 | 2.97 | 3.21 |

In the last, three hosts first measured 9 to 68 Mb/s, and corrected that in the storm, which began as they joined. That may explain the loss.

## What the burst needed

- **Two trials, not one.** When 20 hosts each made one trial of 100 ms at the same moment, on a busy machine, eight of the 15 at 1 Gb/s found under 500 Mb/s, and one under 100.
  The better of two trials of 60 ms, to different hosts, left one and three under 500 in two runs. Those try again after 0.2 s.
- **No overestimates.** The first plan divided the bytes by the time that the kernel says they waited for the network, to leave out waits for a processor.
  But a starved sender's bursts pass a shaper at once. Three hosts that overstated tenfold would be given their whole rack's work. So the speed is bytes over
  the clock's time, and the kernel's figure only decides whether the trial counts. A host with no estimate has a full share.
- **Only acknowledged filler counts.** At first, the pieces that the host sent during a trial were added, and all figures above are from then. But those had only reached the kernel's buffers. With `--cold-join`, 15 links of
  100 Mb/s measured up to 244, and six of them over a seventh of the pace, which earns a share. Without the pieces they measure at most 107. Boots were too noisy to show a gain: fast hosts took 3.62, 3.27 and 2.74 s before, and
  2.74, 3.43 and 3.30 after. Without `--cold-join`, five runs gave 1.82 to 2.93 before and 2.31 to 2.96 after. One later run on 32 cores, before this change, took 9.04 s in place of 7.1; this may have been its cause.
- **No share at all for a far slower host.** In proportion, five such hosts would serve 3% of the pieces, each behind a downlink that their own guests keep full.
- **No new message.** The filler is a piece that nobody asked for, which 0.4.0 drops too.

## Steadiness and lies

All hosts route by the speeds in the roster, their own included. An estimate is the best of three rounds, is announced only when it moves by a quarter, and falls into one of
four weights. An origin passes on eight changes of a host at once, and then one a minute.

Nobody's weight exceeds that of the speed which more than a tenth of the row reports, and at least two hosts. So a liar gets an honest fast host's share at most, and stalls
no more reads than any failed host. The price is that one or two fast hosts among 20 slow ones get no larger share.

The burst measures sending. A host that only receives slowly keeps its share, and so does one whose link sags in a storm; the scheduler goes round those.
