# N862: an emptied near origin hides the other's distance

## Who found it

A model tester, working on the swarm. 352526e has it too.

## How it showed

The near origin was back with an empty disk, and the other was 120 ms away. Eleven guests of one host had reads of up to 2.7 s, in 3 runs of 3.

## Cause

An origin that refuses promptly stays trusted, so guests' room went by its distance while the pieces came from afar.

## State before the last fix

Open, and `test/known/timed/n862-*.sh` shows it. With the room going by the farthest trusted origin, one run had no late read, and a worst of
1.88 s. That was undone because of [N1020](N1020-wider-room-makes-reads-late.md).

## The last fix

A guest's [reservation](../reservation.md) needs no distance. The worst read of the script took 1.35 to 1.82 s in eight runs beside other farms.

## State before it was traced

Open on hosts that are short of processors. With the whole farm on two cores, the script [still has late reads](../testing/uneven-farms.md).

## How it was closed

An origin that has just lacked a piece no longer sets the distance, and its copy yields to guests. The scenario `empty-origin-hides-no-distance` and `TestDemandBehindAFullSocketIsABacklogUntilThatIsStuck` cover it.
[Tracing the late reads](../late-reads.md) has the runs. The script is in `test/known/timed`.
