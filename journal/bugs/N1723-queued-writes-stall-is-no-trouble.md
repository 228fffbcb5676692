# N1723: a long wait in the queue of writes is no stall

## Who found it

A model tester, working on clients and connectors.

## How it showed

With 48 writes in flight on a slow device, one took over 4 s, and `run` reported no trouble.

## Cause

The meter timed each write only from its turn.

## Fix

The queue reports the age of each batch's oldest write.

## Test

`TestAWritesWaitBehindOthersIsReported`.

## Cost

One reading of the clock for each queued write.
