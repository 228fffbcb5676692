# X28: a guest needs 8 MB/s of the origins' links (open)

## Who found it

Known before this round.

## How it shows

Five hosts have a guest each, with 16 reads of 256 KiB in flight, and 4.2 MB/s each of the origins' links. The median read takes 1.14 s.
`test/known/x28-*.sh` shows it.

| Build | Late, of about 1,060 | Worst, s |
|---|---|---|
| Before the fix of [N209](N209-relaying-breaks-sizing-rule.md) | 32 | 2.39 |
| After it, twice | 6, 16 | 2.21, 2.35 |

## Cause

Slow reads come throughout the run, on one or two hosts at a time. That fits TCP's unequal sharing of a full link. In the simulator,
which has no TCP, ten such hosts have a worst read of 1.77 s.

## What was tried

One run each. Neither was kept, since neither holds the deadline or differs from the spread above.

| Design | Late | Worst, s |
|---|---|---|
| A host whose reads have waited 1.2 s does not shrink its room, and so gains on the others | 12 | 2.34 |
| Rooms shrink at a queue of 25 ms and not 100, so that all hosts have the least | 4 | 2.07 |

## State

Open, and the sizing rule stands. Pacing demand at the origins, which needs a receipt for each batch, is still not built.
