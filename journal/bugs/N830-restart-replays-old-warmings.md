# N830: a restart made `warm --farm --wait` fail for an image that fits

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

Ten images had been warmed in turn, and a node restarted during the next. The command exited 1 with "raise --cache-size", and a repeat
passed.

## Cause

A node that starts gets all orders of the last ten minutes at once. Their images were placed in the order in which their hot sets happened
to be ready, so old shares filled the quarter of the cache.

## Fix

An order's image never goes ahead of one that was ordered later. Images that guests attach rank as before.

## Test

`TestAnEarlierOrderThatComesLateStaysBehind`.

## Cost

None.

## Tried or weighed, and dropped

Replaying fewer orders would not help where only one share fits. Carrying them out in turn would let one that is stuck hold up the rest.
