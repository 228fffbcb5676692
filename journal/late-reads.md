# Tracing the late reads that were left

## The problem

After [the reservation](reservation.md), ten of the 15 known issues about late reads were still open, and [none had been traced again](testing/uneven-farms.md). Promise 4 had also gained two exceptions.
A throwaway build logged every request, refusal and estimate of each slow fetch.

## Results

The worst read in seconds, with each farm on two quiet cores. "Now" includes runs of the last prototypes, which had the same rules.

| Script | 0.4.0 | Before | Now | Now, on two cores with a load average near 100 |
|---|---|---|---|---|
| N402 | 3.17, 2.88, 2.21 | 1.55 to 2.45; 1 of 5 late | 1.15 to 1.88; 0 of 7 | 1.39 to 1.52 in four, and 4.50 |
| N1100 | 5.81, 6.74 | 1.76, 1.64 | 1.10 to 1.22; 0 of 6 | 1.68, 1.17; before, 3.21 |
| X28 | 2.21, 2.01 | 2.77, 1.98 | 1.56 to 1.80; 0 of 6 | 1.68, 1.85 |
| N861 | 2.80, 2.55 | 2.90, 2.44 | 1.58 to 1.97; 0 of 9 | 1.58, 1.66, 1.70, 2.23, 3.06 |
| N862 | 3.13, 2.69, 2.54 | 1.53, 2.15 | 1.42 to 1.83; 0 of 10 | 1.44 to 1.61 in four, and 2.02 |
| N1104 | 4.91, 5.19 | 2.83, 2.86 | 2.43, 2.00, 1.91 | 2.41, 2.25 |
| N209 | 1.97, 2.04 | 2.77, 3.45 | 2.14, 2.56, 2.47 | 1.96, 2.41 |
| X29 | 2.23 | 3.53 | 2.84 | 3.15, 4.12 |

An issue was closed if 0.4.0 showed it on the quiet cores and this design never did. The crowded runs of 4.50 and 3.06 s made only 62% and 77% of the usual number of reads, so they are put down to
[X27](bugs/X27-starved-hosts-read-late.md). No control ran beside them, or beside the one of 2.23 s. **N209 and X29 were still worse than in 0.4.0 on two cores,** until [busy hosts saw their full links](busy-full-links.md).

## The causes

**Starvation was overstated.** Hosts that waited 10 ms for each millisecond on a processor hedged after 1.2 to 1.9 s, while their answers took 20 to 80 ms. Two of a route's five turns counted in full, and one slow
peer brought in the other three. A turn now counts as the mean of the last 200 ms of answers, plus an eighth of the kernel's figure. It is also taken off an origin's queue, where it was multiplied by eight.
Without that last part, N1104 had 17 late reads in place of 0 to 2.

The price is in the simulator's starved farm, whose origins may send 1.1 times as much as a sound one's:

| A turn is at most | Times as much |
|---|---|
| The kernel's figure | 1.03 |
| The slowest answer of the last 0.8 s or more, in seven weightings | 1.13 to 1.36 |
| The mean of the last 0.4 or 0.8 s | 1.22 to 1.37 |
| **The mean of the last 0.2 s, or with no answer the kernel's figure (chosen)** | **1.07, and 1.09 in the final form, beside batched prefetch** |
| That, with timeouts of at most one turn | 1.11 |

Older answers presumably come from before the shortage. A starved relay that hears from nobody now waits longer before it gives a peer up: 2.1 s in place of 1.2 in one scenario.

**Reservations kept a queue standing.** At the sizing rule's 4.2 MB/s, a link carries 4.0 of pieces, which is just what was reserved. The reservation now shrinks by a fifth while every way has a queue of 50 ms, and lapses at 200.

| The reservation | X28 | N209 |
|---|---|---|
| Only shrinks | 1.73, 1.65 | 2.98 |
| Only lapses, at 150 ms (crowded cores) | 2.01 | 2.43 |
| **Both (chosen)** | 1.56, 1.61 | 2.14, 2.56 |
| Both, lapsing at 100 ms | | 2.26 |

Waits at a distant origin do not count, since TCP's slow start causes them too. Under full origins that were already fair, the worst read rises: N1105's script took 1.62 s against 1.44.

**The copy to an emptied origin took the guests' link.** It now waits before each 128 KiB while guests' pieces wait at the card, for at most 250 ms. By itself that gave N861 2.28 and 2.43 s in place of 2.71,
on crowded cores, and with the smaller reservation 1.54. While guests fill the link, an image therefore stays on one disk for longer.

**An emptied origin hid the other's distance.** Distance now goes by the origins that are trusted and have not just lacked a piece. N862 took 2.15 s without that, and 1.68 to 2.08 with it. Its control took 1.5, which pointed to the copy again,
on a link beyond the card. So the copy also yields to demand that waits behind a full socket.

## What did not help

Commit 388dff79 has the first four.

| Design | Result |
|---|---|
| A relay counts a cancelled request against its source | N1104: 2.43 and 2.00 s with it, 2.28 without |
| The window goes by the winning request's time alone | The same runs, and 2.21 s without |
| A host whose link is full ignores relays' reports of queues | N209: 2.14 and 2.56 s with it, 2.23 and 2.25 without |
| Up to 200 ms of the wait on the host counts toward a hedge | N1104: 2.45 s against 2.41. In a scenario, a greedy guest's reads all went to the origins |
| Fresh answers bound every allowance for starvation | N209: 2.60 s |
| They bound the allowance that hides a distance | N862: 1.71 and 1.90 s, against 1.49, 1.61 and 2.02 |

## What stays open

| Issue | Floor | Measured | Designs tried |
|---|---|---|---|
| N209 | The guest's own 5 MB need 1.1 s. After the first seconds the worst piece takes 1.5 | 2.1 to 2.6 s, all in the first five seconds, when hosts take on relaying before they see that their links are full | Five above, and [four more](bugs/N209-relaying-breaks-sizing-rule.md) |
| N1104 | Its control, with the same machines cut off, took 1.90 s on crowded cores | 2.0 to 2.4 s. A piece waits 0.9 s for its reservation, and then for a hedge | Four above |
| N863 | One copy | 1.01, 1.28 and 1.49 copies on crowded cores. On quiet ones 1.43. 0.4.0 gave 1.07 to 1.31, so no run of either passed the limit of 1.5, and nothing shows a cure | The lapsing reservation, and [short queues as equals](bugs/N402-origins-hung-disk-makes-reads-late.md) |
| X27 | The kernel's count of waits for a processor covers all 134 late reads | 16.2 s before this work, and 16.5 in 0.4.0 | [Two shorter waits](testing/tests-that-fail-by-chance.md#on-two-cores), on another load |
| X32 | The origins need 5.6 s for the storm's 278 MB of distinct pieces, and it takes 6.0 | 3.2 s. The simulator of 0.4.0, which had no read-ahead, gives 2.4 | A shrinking and a lapsing reservation, which both left 3.14 s unchanged |

## Promise 4's two exceptions

**Trials of a link** now run only for 8 s after a row has grown, and for 2 s after a storm. A link that is mended in a quiet farm is therefore found only after the next storm.

**An origin behind a bridge** is charged for what waits at the real card, but cannot read that card's count. Beside other traffic its limit collapsed, as in [N601](bugs/N601-backup-crowds-out-origin.md).
On an interface with no queue of its own, it now computes its bytes' mean wait, and leaves the card to TCP for a second if that is over 9 ms. A first limit of 16 ms missed rivals whose queue was 15.
Reads in 5 s, beside four BBR streams on each card of 250 Mb/s, on two cores:

| | 0.4.0 | Before | Now |
|---|---|---|---|
| Behind a bridge | 387 | 354, 323, 310 | 724, 709, 737, 639 |
| On the card itself | 868 | | 663 |

So a bridge no longer matters. The streams leave each guest under the promised 8 MB/s, and the worst reads took 1.7 to 2.5 s. With no rival, a bridged card at 4.3 MB/s a guest gave 1.69 and 1.85 s.
Two findings were not followed up. The origins get less of a shared card than in 0.4.0, presumably since they now use CUBIC. And beside CUBIC streams with a queue of 50 ms they get only a quarter of it or less, with or without a bridge.
With two such streams the new rule lost, at 325 reads against 521 before and 542 with no bridge. With four it won, at 643 and 354 against 163.

## Two liars

Two hosts of ten that claimed the largest speed set their row's pace, and got every slot. A row of six or more now needs three witnesses. Three liars still can, since they look just like three fast hosts among slow ones.

## Failures at the peak

The storm of [reservation](reservation.md#failures-at-the-peak), on eight quiet cores, in three rounds. The last run of all came a quarter of an hour after the others.

| Fault after 1 s | Slowest boot, s | Over its round's undisturbed storm, at most | Worst read, ms |
|---|---|---|---|
| None | 5.73, 5.13, 5.41 | | 311, 310, 423 |
| A tenth killed | 5.38, 4.76, 4.90 | 0.94 | 327, 484, 326 |
| A tenth paused | 5.02, 4.49, 4.96 | 0.92 | 519, 497, 507 |
| A rack cut off | 4.57, 4.56, 4.56 | 0.89 | 536, 500, 514 |
| An origin killed | 6.37, 5.79, 5.58 | 1.13 | 321, 302, 456 |

Lost hosts take their guests with them, which may be why the others finish sooner.
