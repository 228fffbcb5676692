# N475: a job that failed some time after its client was cut off was told of no trouble

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

The node was back after 1.5 s. The client had failed at once, and the script collected logs for 4 s before it failed too.

## Cause

[N461](N461-job-fails-while-node-is-away.md) covered only a node that was still away at the end.

## Fix

`run` remembers that the node went, until a client from before then is connected again. A job that fails meanwhile gets a `stall`.

## Test

`TestAJobThatFailsAfterItsClientWasCutOffHearsOfThat` and `TestOnlyTheClientThatWasCutOffCanComeBack`.

## Cost

A job that fails of its own accord is retried too, if it had finished with its disk before a restart.
