# N1652: a failed `drain --leave` holds back `gc`

## Who found it

A model tester of the operator's tools.

## How it showed

The leave failed while the origin was down, and was undone. `gc` then spared images for the host's old ID until a `forget`.

## Cause

Rejoining dropped the old ID's secret, although no origin had heard its last word.

## Fix

The ledger keeps the last words of its four latest IDs, and sends them along. An origin that still has such an ID takes it as having left,
unless its trail shows that the sender is a copy.

## Cost

About 200 bytes in each lookup for each time that the host has left, up to four.

## Tried

Keeping the ID after a failed leave was weighed. The host cannot know that no origin heard it, and `gc` may have freed images on that word.

## Test

`TestAHostThatLeftUnheardAndRejoinedHoldsNothingBack` and `test/known/fixed/n1652-*.sh`.
