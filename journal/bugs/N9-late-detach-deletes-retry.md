# N9: a late clean-up with an `id` deleted a retry's disk

## Who found it

A model tester, working on the jobs part.

## How it showed

A retry attached the VM again, plainly or with `resume`, and was given the first try's ID. The first try's `detach` then deleted
its writes.

## Cause

The ID changed only when a kept disk was resumed, or a job took the disk.

## Fix

Every attach gives a new ID. The socket stays.

## Test

`TestALateCleanUpSparesEveryKindOfRetry`, and the model.

## Cost

A repeated attach saves the record. A program that repeats one must use the latest ID, or its `detach` finds no disk.

## Tried or weighed, and dropped

A new ID only for another process misses the commonest caller, an agent that runs both tries.
