# N461: a job that failed when its node died was told of no trouble

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

A client that does not reconnect failed at once. `run` waited for the node, and ended with `"trouble": []`.

## Cause

`run` stopped watching when the command ended, and an absence that it met afterwards counted for nothing.

## Fix

A job that has failed, and then finds its node away, gets a `stall`.

## Test

`TestAJobThatFailsWhileItsNodeIsAwayHearsOfThat`.

## Cost

A job that fails of its own accord during a restart is retried too.
