# X150: fast hosts' shares can exceed their caches

## Who found it

It was already known.

## How it showed

`warm --farm` fails on the fast hosts of an uneven rack, although the rack has room.

## Cause

Weights follow speed alone. Under load, hosts also measure their speed too low.

## Fix

A host with no room says if equal weights would give it another share. The warming then gives a new order, on which every host places that image by an equal
deal. Routes stay as they were. Each host confirms the deal in its answer, and remembers it over a restart.

The order is new, so no earlier report counts for it. A host of 0.5.0 confirms nothing, and fails the warming. So shares of two deals never pass for a whole copy.

## Cost

Only a warming that used to fail pays. It takes a second round, in which the slow hosts of every rack fetch an equal part, and they may then serve it.
A host that joins later places by speed until the next warming.

## Tried and dropped

These were weighed, and not built:

- Adding caches' sizes to the weights. Every host must compute the same ones, also in a farm of mixed releases.
- A host whose share does not fit reports a lower speed. That also gives slow links more of every image to relay, so a refused warming could become late reads.
- Evening only the rows that need it. Rows change during an order, and their hosts could then disagree.

## Test

`test/known/fixed/x150-*.sh` failed before the fix. It also reads the whole image with the origin stopped.
`TestHostsThatHoldSharesOfDifferentDealsAreNotWarm` covers mixed releases.
