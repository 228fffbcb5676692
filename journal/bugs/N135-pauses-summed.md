# N135: three pauses of 4 s were shown as a wait of 12 s

## Who found it

A model tester, working on the watch part.

## How it showed

The worst wait was three times the guest's longest.

## Cause

The node summed pauses, and the origin added outages to that.

## Fix

Both keep the longest. See [N132](N132-early-crash-hides-stall.md).

## Test

`TestAGuestsWorstStallIsItsLongestEvenAfterItsBoot`, `TestAVMIsOneAcrossItsNodesRestarts`.

## Cost

None.
