# N861: the copy to an emptied origin makes reads late

## Who found it

A model tester, working on the swarm. 352526e has it too.

## How it shows

One origin is back with an empty disk. The other's link gives each of eight guests 4.3 or 4.7 MB/s, and reads take up to 2.86 s while the
empty one copies. At 6 MB/s the worst took 1.85 s. `test/known/timed/n861-*.sh` shows it.

## Cause

From reading, and not traced: `givePieces` sends the copy past the uplink, so it takes about an eighth of the link. The empty origin also
refuses its half of the requests first.

## State before it was traced

Open, and no fix was tried. It is within the 8 MB/s that 352526e asked for. A copy that yields to guests would leave images on one
disk for longer in a busy farm.

## Since the reservation

The worst read took 1.91 to 2.94 s in three runs. Without [the origin's pacing](../origin-pacing.md) it took 1.56 to 1.81 s in seven, so pacing does hand the copy too much of the card.

## How it was closed

The copy waits while guests' pieces wait for the link, and reservations let the origin's queue drain. `TestACopyYieldsTheLinkToGuestsAloneAndNeverStalls` and the uplink's tests of a backlog cover it.
[Tracing the late reads](../late-reads.md) has the runs. The script is in `test/known/timed`.
