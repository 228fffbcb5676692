# N209: relaying takes a share of the link that the sizing rule leaves out

## Who found it

A model tester, working on the core.

## How it showed

Eight hosts each have one guest, with different reads, and links of 7.5 MB/s where the rule asks for 5. With no fault, 172 of 1,357
reads took over 2 s, and the worst 3.85 s.

## Cause

A host also received what it relayed, which was over half of its link. The rule was measured with all guests on one host.
Traces of real late reads showed three more causes:

- Before its first answer, a host had asked for 10 MB of guesses. What is in the senders' kernels cannot be withdrawn.
- A host that had once suspected an origin relayed for 20 s, and was sent all that the others turned away. Its reads took 5.7 s.
- In the simulator, so was a host with no guest, or one that heard only from an origin and so never took its link to be full.

## Fix

`sched/intake.go` bounds a host's room and its guesses by what its link has been seen to carry.

In `sched/full_link.go`, a host takes its link to be full when most peers' latest answers queued on their way, and pings two neighbours
if origins' answers do. It then cancels guesses if its guests are behind. It refuses to begin relaying while what it relays is
100 ms old, and from when a read has waited 400 ms on the host until a second after the shortage. One trusted origin is enough for that.
The link stays reserved for up to 5 s while the guests stay behind, and guesses get only what they leave of the intake.

## State

Narrowed, and open. `test/known/n209-*.sh` has links of the rule's own 5 MB/s, and about 1,700 reads.

| Case | At 2217f6d | Now |
|---|---|---|
| Nothing fails | 213 late, 6.41 s | 0, 0, 1, 2, 3 late beside another farm; 1.74 to 2.18 s |
| An origin pauses, one run | 552 late, 3.35 s | 0 late, 1.93 s |

The mean read cannot take less than 1.1 s there. What is left are connections that stand still for half a second on links that drop packets,
and a load's first half second. A host relays up to 2 MB before it sees that a link with a queue of only 30 ms is full.

## Tests

`TestRelayingLeavesGuestsTheirLink` and `TestGuestsKeepTheirLinksBesideAnIdleHostAndAFault` in the simulator, and the scenarios in `full-link`.

## Cost

While a host's link is full, a piece may enter its rack more than once, and each refusal costs the asker a round trip. A node's first
burst takes three more round trips. Storms of 12 hosts took as long as before.

## What was tried

| Design | Result |
|---|---|
| The average queue among hosts as the sign of a full link | One crawling host raises it, and so does distance: with 50 ms between hosts the worst simulated read went from 1.1 to 2.2 s |
| No memory of the shortage | Relief ended the refusals, and the worst simulated read at 5 MB/s was 2.4 s |
| Refusing while an origin is suspect, without the pings of neighbours | With a paused origin, simulated reads took up to 6.2 s |
| Refusing alone, with guesses left in flight | 28 late reads at 7.5 MB/s, and 159 at 5 |

## Since the reservation

Unchanged: the worst read took 1.86 to 2.25 s in five runs, and 2.03 to 2.10 s in three of X29's script.

## Traced again

Still open. [Tracing the late reads](../late-reads.md) has the designs that were tried, and [a later entry](../busy-full-links.md) has more, and the latest runs.

[An account of the first two seconds](../first-two-seconds.md) has six more designs, of which none was kept.
