# N760: reads are late while the nearer origin is paused (narrowed, open)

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

## Fix

1. `lineRoom` goes by the farthest trusted origin. No wait does, since a slow origin can raise that figure.
2. `sharedQueue` leaves six trips of a farther origin's extra distance out of that excuse.
3. An origin that has lost races is `doubted`: it gets one piece at a time, and as a rule none while guests are behind.

## State

| Near origin | At e6407e2 | At c7a6151 |
|---|---|---|
| Paused | None late in 3 runs, at 1.84 to 1.91 s; late in 2 of an earlier 4 | None late in 4 runs, at 1.48 to 1.60 s |
| Crawling | 24 to 85 late in each of 6 runs, up to 2.75 s | None late in 8 runs of 10; 1 and 16 in the others, up to 2.97 s |

Open for a crawling origin, which `test/known/n760-*.sh` shows now and then. In both late runs a relay had gone round it, and then trusted
it again and waited a second for it. The guest's own deadline did not help, since it waits for eight times the far origin's queue.

## Tests

The scenarios `room-follows-the-farthest-origin`, `opening-window-is-no-excuse`, `doubted-origin-gets-one-piece` and those beside them.

## Cost

In a farm with a distant origin, each guest may have up to 8 MiB in flight, as on any distant host. A sound origin that has lost a race
has part of its pieces asked of the other for a moment.

## What was tried

| Design | Result |
|---|---|
| The wider room alone | 34 late reads with the origin paused |
| An unanswered ping is excused only by the other origin's delay on the network | Enough for a paused origin. A crawling one answers pings: 34 and 80 late |
| No doubt | 1, 12 and 41 late, against 0, 0 and 1 |
| Doubt that needs no recent piece from another origin | 100 hosts behind a narrow link beyond the origins got fewer reads done, in noisy runs |
| The deadline goes by `sharedQueue` too | None late in 8 runs, but the worst took 1.54 to 1.95 s, more than most without it. Too few runs to choose |
