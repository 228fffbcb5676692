# N760: reads are late while the nearer origin is paused

## Who found it

A model that was given the fixes of the read path to break. 352526e has it too.

## How it showed

One origin was in the hosts' site and the other 120 ms away. With the near one paused, a third to half of the reads of eleven guests on
a host took 2 to 4 s, in 3 runs of 3. With it killed, none did.

A near origin that crawls at 2 Mb/s did the same.

## Cause

Traces of every request on every host showed three causes.

1. A guest's room went by the nearest trusted origin. It was 256 KiB, or 2 MB/s at 120 ms, for the 0.85 s that suspicion takes, and again
   after each pardon.
2. The far origin's first pieces waited up to 0.7 s while TCP opened its window. That counted as its queue, which excuses the other
   origin three times over. Relays then waited 1.6 s for the paused one, the host suspected them too, and everything came over one
   connection, which carries about 25 MB/s.
3. A crawling origin that nobody asks answers a ping in time. It was pardoned, and sent a burst.

## State before the last fix

Open, and `test/known/n760-*.sh` shows it. The room goes by the nearest origin that is trusted, which narrowed it for a paused one. The scenario
`room-follows-the-origin-that-answers` tests that. While the near origin is suspect, each guest may have up to 8 MiB in flight.

## What was tried

c7a6151 had a rule for each cause, and was undone because it made reads late with no fault ([N1020](N1020-wider-room-makes-reads-late.md)).

1. `lineRoom` went by the farthest trusted origin.
2. Six trips of a farther origin's extra distance were left out of that excuse.
3. An origin that had lost races was doubted: it got one piece at a time, and as a rule none while guests were behind.

| Near origin | At e6407e2 | At c7a6151 |
|---|---|---|
| Paused | None late in 3 runs, at 1.84 to 1.91 s; late in 2 of an earlier 4 | None late in 4 runs, at 1.48 to 1.60 s |
| Crawling | 24 to 85 late in each of 6 runs, up to 2.75 s | None late in 8 runs of 10; 1 and 16 in the others, up to 2.97 s |

In both late runs a relay had gone round the crawling origin, and then trusted it again and waited a second for it. The second and third
rules were not measured without the first. These are variants of c7a6151:

| Design | Result |
|---|---|
| The wider room alone | 34 late reads with the origin paused |
| An unanswered ping is excused only by the other origin's delay on the network | Enough for a paused origin. A crawling one answers pings: 34 and 80 late |
| No doubt | 1, 12 and 41 late, against 0, 0 and 1 |
| Doubt that needs no recent piece from another origin | 100 hosts behind a narrow link beyond the origins got fewer reads done, in noisy runs |
| The deadline leaves those six trips out too | None late in 8 runs, but the worst took 1.54 to 1.95 s, more than most without it. Too few runs to choose |

## The last fix

A guest's [reservation](../reservation.md) needs no distance, and a pong no longer clears the crawling origin. The worst read of the script, now in `test/known/timed`, took 1.36 to 1.69 s in eight runs.
While one trial was enough to clear it, one run of three took 1.99 s.

Later runs on quiet cores took up to 1.93 s, and on crowded ones over 2, so the script's outcome depends on the machine. It now runs before a release. In CI,
`TestReadsMeetTheirDeadlineBesideANearAndAFarOrigin` holds the same farm and load to the same 2 s on the simulator's clock. That leaves out TCP's own start.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. Crowded cores are outside promise 4, but taking the script out of CI was wrong:
its stand-in holds no real process to 2 s. It is back, unchanged, in [a lane of its own](../ci-lanes.md#lanes-for-the-scripts-that-measure-time). The stand-in stays, since it needs no quiet cores.
