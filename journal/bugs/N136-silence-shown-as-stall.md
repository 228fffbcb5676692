# N136: time without reports was shown as a stall

## Who found it

A model tester, working on the watch part.

## How it showed

A node restarted in a moment while it was cut off for 20 s, and its guest was said to have stalled for 20 s.

## Cause

The gap between two reports was taken for the outage.

## Fix

The origin times nothing. See [N132](N132-early-crash-hides-stall.md).

## Test

`TestSilenceIsNoStall`.

## Cost

None.
