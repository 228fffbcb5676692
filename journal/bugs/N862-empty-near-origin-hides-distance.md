# N862: an emptied near origin hides the other's distance

## Who found it

A model tester, working on the swarm. 352526e has it too.

## How it showed

The near origin was back with an empty disk, and the other was 120 ms away. Eleven guests of one host had reads of up to 2.7 s, in 3 runs of 3.

## Cause

An origin that refuses promptly stays trusted, so guests' room went by its distance while the pieces came from afar.

## Fix

The room goes by the farthest trusted origin, as for [N760](N760-paused-near-origin-hides-distance.md). The tester's script then had no late read in
one run, and the worst took 1.88 s.

## Test

The scenario `room-follows-the-farthest-origin`.

## Cost

That of N760.
