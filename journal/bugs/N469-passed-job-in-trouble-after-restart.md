# N469: a job that passed just before a node's restart was in trouble for an hour

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

`farm` said that its node had gone down during its boot.

## Cause

The last figures of detached VMs were only in memory, and a stopping node sends no last report.

## Fix

They [outlast a restart](N138-passed-job-shown-cut-short.md).

## Test

`TestLastFiguresOutlastARestartUntilTheyAreHeard` and `TestLastFiguresFromBeforeANodesRestartCountOnce`.

## Cost

As for N138.
