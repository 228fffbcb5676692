# N2970: a read sits out one origin's probation while the other origin fails

## Who found it

A model, while looking into one failure of the history check (`-seed 572252149`) on a very crowded machine. The bug is also in 0.6.0.

## How it showed

The check cut off origin0 for 5.6 s and then origin1 for 4.1 s. Both cuts were meant to last 2.55 s, and the rest was the time that `nft` and `tc` took.
Six reads on two hosts of origin1's site waited 3.6 s, until about the end of the second cut. Replaying the seed's draws showed that origin0 had also
crawled until 4.4 s before its cut. The check kept only the ends of the daemons' logs, which begin 90 s later.

## Cause

An origin that becomes suspect again within 20 s has its probation doubled, up to 10 s. Only a *stranded* read cut that short: one of the host's own guests
that has nobody left to ask. But a read that waits for a relay is not stranded while the relay says that it is at work, and the relay has no guest to be stranded.
Neither host took the suspect as a last resort either, since each still had a request open at the other origin. So the read waited until the probation ended,
or until the link to the other origin was given up. After a cut, that takes 1 s plus 48 times the host's wait for a processor. After a pause, it takes a minute.

Any other read that is stranded on either host ends the wait, so busy guests hide the bug.

## Fix

An origin's probation is also cut short while some origin owes a guest a piece and no origin is trusted. The cost is one ping to each suspect origin
every 100 ms in that state, as for a stranded read. It was not measured by itself.

| The worst read, s | 0.6.0 | Before | After |
|---|---|---|---|
| Real processes, on crowded cores: origin0 is paused six times, then origin1 for 4 s | 3.09, 2.01, 3.04 | 3.10, 3.08, 3.16 | 0.86, 0.78, 0.66 |
| A scenario: one origin has become suspect five times, and the other is paused | | 3.05 | 0.70 |
| The other is cut off | | 1.20 | 0.70 |
| That, with a wait of 15 ms for a processor | | 2.26 | 1.41 |
| That, with a wait of 30 ms | | 3.24 | 3.24 |

## What is not proven

The check's failure itself was never reproduced. This bug fits its earlier crawl, and fits that only six reads were late. But with a cut it needs a starved host
as well, and the last row shows that enough starvation makes such a read late even now. That is [X27](X27-starved-hosts-read-late.md), and the check
can still fail by it on a machine that crowded.

The first guesses were TCP's back-off on the link to the healed origin, the pause between dials, and a handshake that a cut interrupts. None made a read late:

| Tried before the fix | Rounds | The worst read, s |
|---|---|---|
| Cuts in turn, the first of 2.2 to 7.7 s, with one site and with two; half of them on 0.6.0 | 32 | Under 1 in the second cut |
| The same, 0.5 to 1.5 s after another cut of origin0 | 36 | 1.42 in the second cut |
| A crawl, and then cuts in turn, the first of which begins in one direction | 20 | 1.15 in the second cut |
| Those faults under the history check's own load, three farms on eight crowded cores | 24 | 1.22 |

## Test

`TestAReadDoesNotSitOutOneOriginsProbationWhileTheOtherFails` in `test/faults`, and the scheduler's scenario `other-origin-fails`. The first two drafts
of the former passed on the old code: a host stops listing a suspect once it is half-open, and only an origin that has passed its trials relapses at its next pause.
