# N402: an origin's hung disk makes a few reads late

## Who found it

A model tester, working on the core. 352526e has it too.

## How it shows

One origin's disk hangs, with four fifths of the image in its page cache. A few reads take 2 to 3 s beside a sound and idle origin.

## Cause

The origin goes on sending cached pieces, so nobody suspects it. At the deadline a fetch asks it again, and the sound one only at 1.2 s.

## Fix

The deadline asks the piece's own origin last, unless the other has lost more races, and the next origin after 400 ms and not 800.
An origin that keeps losing becomes suspect, as a relay does in [N405](N405-crawling-rack-and-origin.md).

## State before the last fix

Narrowed, and open. With 30 hosts on four cores, `test/known/timed/n402-*.sh` had late reads in 4 runs of 7 at e6407e2, of up to 2.48 s.
Each late read that was traced had two pieces in turn at the hung origin, on a host that waited 6 to 10 ms for each turn on a processor.
That stretches each deadline to about 0.8 s. The sound origin's answers then take 30 to 150 ms, and the deadline waits for eight times
that, so the hung one is still asked first. It also is when the sound one has only just been pinged, since a starved host's ticks are
longer than the 50 ms by which that ping should lead.

## Tests

The scenarios `other-origin-first`, `losing-origin-last` and `next-deadline`.

## Cost

A second copy is read by an origin that may not have it in memory.

## What was tried

| Design | Result |
|---|---|
| Waiting up to 200 ms for the other origin | Simulated reads beside a paused or crawling host took over their test's 500 ms, and two runs of six still had late reads |
| Waiting one tick for its pong | The same test failed, at 506 ms |
| The ping leaves a whole tick ahead, and is not repeated (c7a6151, undone) | Alone, late reads in 1 run of 2 |
| Short queues at the origins count as equal (c7a6151, undone) | No late read in 3 runs. But the origin that seemed idle was then asked as well, and [full origins](N863-slower-origins-send-pieces-again.md) sent 1.24 copies against 1.15, and over 2 in 3 rounds of 9 against 1 |

## The last fix

A hedge no longer waits for a fresh pong or for a short queue, either of which made the hung origin seem the better one. Starvation stretches a read's hedge delay once, and not for
each piece. See [reservation](../reservation.md). The worst read of the script took 1.03 to 1.30 s in five runs beside other farms.

## State before it was traced

Open on hosts that are short of processors. With the whole farm on two cores, the script [still has late reads](../testing/uneven-farms.md).

## How it was closed

A busy host overstated its starvation, and hedged after 1.4 s. Fresh answers now bound that. The scenarios `quick-answers-shorten-it` and `starvation-is-no-queue` cover it.
[Tracing the late reads](../late-reads.md) has the runs. The script is in `test/known/timed`.
