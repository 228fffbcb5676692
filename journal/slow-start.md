# Steering starts slowly

A guest that enters the plan's order gets the next 8 pieces, and the window doubles up to 96 as it keeps to the order (370ae068). It used to get 96 at once.
Storms are the judge's. "32 cores" is 40 hosts on a VM that ran nothing else. "8 cores" is 10 hosts on a part of a busy VM, with their memory touched beforehand, where one build varies by 10%.

## The problem

`private` took 0.98 of bd3661c's time, where the aim was 0.8. **The wrong guess was that only processor time mattered.** A time line on 8 cores showed a third of them idle for the first four seconds,
in which guests made a sixth of their reads. Counters on each miss showed why. A hundred times a second, a host's guests reached a hot piece that had been waiting at an origin for over a second, as bulk.

With four hosts, each origin sent 13 to 25 MB a second as *soon*, and at most 7 as bulk. A private read that lands in the plan made the next 96 pieces urgent, which is 2.4 MB, and had them decoded.
Over a few guests, that is the whole hot set in random order, and it went ahead of the hot set in the right order.

## Options

Before the cause was found, on 8 cores with origins of 600 Mb/s, one run each. The slowest boot was 11.7 s.

| Design | Slowest boot, s |
|---|---|
| Six threads, so that decoding cannot keep the links waiting; with [batches](batches.md) | 11.0 |
| That, and an origin with a quarter of the least window, half the target for its queue, and short turns | 10.5 |
| One loader and that smaller window; with batches | 11.0 |
| **Slow start,** with batches | 9.1 |
| That, and the origin of the second row | 10.0, on a busier machine |
| Slow start from 4 pieces, with batches | 9.0 |

The origin's shorter queue took a miss from about 13 ms to 8. On 32 cores it gave 11.6 s against 12.5 on a machine that was getting faster, and 13.0 against 12.3 on another, so it was not kept.

The simulator, which replays exactly, gives each change by itself. Cells are the slowest boot.

| Storm | Before | Slow start | And batches | From 4 pieces | Up to 48 |
|---|---|---|---|---|---|
| 40 hosts, recorded boots | 4.67 | 4.68 | 4.65 | | |
| With 3% private reads, whose bytes take the origins 6.8 s | 7.94 | 7.49 | 7.44 | 7.36 | 7.51 |
| 100 hosts, generated boots | 9.19 | 9.10 | 9.05 | | |
| 40 warm hosts, generated boots | 5.35 | 4.86 | 4.84 | | |

Eight was kept because the [live profile's runs](live-profiles.md) already started there, and both now share one rule.

## The result

On 32 cores, in turn: the slowest boot in seconds, and CPU-s a host. "Now" is d36a67fb, which also has batches, the [stricter probation](probation.md#the-last-guest-must-read-more) and that day's other changes.

| Storm | bd3661c | Now | Ratio | Aim |
|---|---|---|---|---|
| `same` | 9.72, 9.77, 9.56; 5.09, 5.15, 4.92 | 9.80, 9.75, 9.50; 5.12, 5.07, 4.88 | 1.00 | No slower: met |
| `private` | 13.34, 13.03, 13.36; 7.33, 6.89, 6.99 | 11.99, 11.75, 11.77; 6.35, 6.24, 6.14 | 0.88 | 0.8: missed |
| `blind`, one pair | 15.95; 9.45 | 14.26; 7.70 | 0.89 | 0.75: missed |
| `blind` on another VM, before the stricter probation | 14.70; 8.16 | 15.31, 14.78; 7.95, 7.69 | 1.02 | |

So no gain is shown for `blind`, which has no plan to stray into. dnbd3 was not run beside these. [batches.md](batches.md#the-floor) has the floor, and the other designs.

One pair each on 32 cores looked for losses, without and with the three changes. The VM's host withheld processors during `uneven`.

| Storm | Without | With |
|---|---|---|
| `uneven`: fast hosts; slow ones | 9.35; 35.1 | 7.70; 35.3 |
| `sites`: near hosts; far ones | 11.65; 13.57 | 11.90; 13.61 |
| `warm`: slowest boot; CPU-s a host | 6.82; 2.45 | 6.49; 2.04 |
