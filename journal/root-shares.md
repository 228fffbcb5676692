# Roots fetch an upload

A host that had booted nothing ignored a publish, so a first storm began with every piece at the origins. In the simulator, with slow origins, roots that held the image
beforehand took such a storm from 19.6 s to 7.9. It costs the farm one copy of each upload.

A host that has booted something takes only new pieces. With old ones too, each rebuilt branch would bring its whole base system.

## What it cost

The judge's `fresh`, with 10 hosts on 8 cores, and origins that share 1 Gb/s. Builds took turns in several sittings, while other work on the machine moved the boots by 3 s.

| Roots fetch | Publish, s | Origins' MB in the storm | Slowest boot, s |
|---|---|---|---|
| Nothing | 25.7, 26.2, 25.9, 26.0 | 517 | 12.5, 13.8, 15.2, 12.2 |
| All at once, 33a6fd6 | 27.1, 26.7, 27.7, 28.4 | 58, 53, 23, 1 | 10.7, 15.6, 15.3, 13.5 |
| The same, and an origin keeps one idle piece at a card that has other traffic | 25.7, 26.3 | 188, 153 | 15.2, 12.1 |
| Nothing, at a later commit | 26.3, 25.8 | 516 | 14.2, 12.2 |
| **Three quarters at once**, at that commit | 27.2, 26.9 | 120, 129 | 15.4, 12.2 |

The guess had been that an upload leaves the origins' outward links free. But each origin relays half of it to the other, so half a copy for the hosts fills that direction exactly.
Holding idle pieces at the card cured that, but it was built on the origin's watch of its card, which has since been deleted. So roots now put off a quarter of their share until
the upload pauses, which by the same arithmetic leaves an eighth of the link. That quarter is put off even where the origins have room for it.

**The aim of never slowing an upload is missed.** The publish is still 4% longer. Putting off a half gave 27.3 and 27.1 s, against 25.7 and 25.7 with no root shares, and was not kept.
A sitting in which the machine's disk stalled is left out of the table: one publish of each build failed, and the others took 27.2 s with root shares and 28.9 without.

These boots are bound by processors, so taking the origins out of them shows no gain, and `fresh` is 1 to 2 s longer in all. Root shares stay because they take three quarters
of the origins' bytes out of the storm, and origins were the limit on 400 machines. That gain in time has only been simulated.

## Bursts stalled the relay

On 40 hosts, `fresh` still took 41.4 s against bd3661c's 39.2. A log of the publisher's requests showed two causes.

The first 1.2 s went to origins that had just started and were waiting for their hosts. Only the binding needs that wait, so the upload now runs during it (95d5f4a0).

The rest was in the upload. The arithmetic above holds on average, but every root asked for its part of a leaf at the same moment. The likely effect is that each burst filled the origins' outward links,
and the stalled relay then left their inward links idle. These are the seconds until a first image of 1 GB was bootable, with the same links, on 8 cores. The builds took turns.

| Design | 20 hosts | 40 hosts |
|---|---|---|
| bd3661c | 7.32, 7.28, 7.19 | 7.26, 7.23, 7.23 |
| Roots ask at once | 8.69, 8.49, 8.79 | 9.06, 8.25, 8.45 |
| No root shares (a trial) | 7.53 | 7.32 |
| No relay (3f5dd374), which doubles the upload wherever the publisher's link is the limit | 7.41 | 7.66 |
| TCP resends after 50 ms (b9da9366) | 7.93, 7.99, 8.64 | |
| One idle piece in flight on each lane (a trial), which would slow all placement | 7.55, 7.60, 8.03 | 8.02 |
| **Roots spread a leaf's requests over 0.5 s** (cd2addc3) | | 7.51, 7.53, 7.75 |

So the upload is 4% longer than bd3661c's, where it was 17%. The cost is that the last half second's shares have not arrived when the storm begins.

With both changes, `fresh` on 10 hosts was bootable after 25.3, 25.5 and 24.9 s, in turn with bd3661c's 24.4, 24.6 and 24.5. One run before them had 27.8.
The whole wait was 40.0, 43.9 and 40.6 s against 43.9, 41.4 and 41.0, which is level.

## The hot set first

New pieces beside what guests have read were idle work, in one queue with the rest of the changes. They are now bulk work, as are the leaves that name them, and no idle work starts
beside that. When guests begin to boot, the queue is dropped, so that the plan sets the order. In `landing`, on the same farm, the whole wait was 10.2 and 9.7 s against 11.8 (a first run) and 10.2,
which is within the noise.

## Limits

Hosts hear only of leaves that the upload brings. So an empty farm gets nothing of the parts of a next release in which no piece has changed.
