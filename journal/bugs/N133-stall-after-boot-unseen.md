# N133: a stall after the boot was not in the worst wait

## Who found it

A model tester, working on the watch part.

## How it showed

A booted guest waited for 12 s for its paused node, and its worst wait was milliseconds.

## Cause

Only pauses up to the boot's end counted.

## Fix

The disk's whole life counts. See [N132](N132-early-crash-hides-stall.md).

## Test

`TestAGuestsWorstStallIsItsLongestEvenAfterItsBoot`.

## Cost

None.
