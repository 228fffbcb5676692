# N825: `warm --farm --wait` failed for an image that others had displaced

## Who found it

A model tester, working on the commands of a host. No release had it.

## How it showed

Jobs attached four other images on a host that was done, and then its share changed. The command exited 1, and a repeat passed.

## Cause

A host keeps four images placed. One that had dropped out was reported as one that could not be placed, which gets no new order.

## Fix

The host reports it as lost, so the command gives another order.

## Test

`TestAnImageThatIsNoLongerPlacedNeedsAnotherOrderWhenTheShareGrows` fails without it, and the tester's script passes.

## Cost

None.
