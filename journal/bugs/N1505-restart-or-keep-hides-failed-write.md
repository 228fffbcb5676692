# N1505: a restart or a keep hides a failed write from the commit

## Who found it

A model tester, working on the jobs part.

## How it showed

A write got ENOSPC, and within a second the node restarted or the job kept its disk. `run --commit` published it and exited 0.

## Cause

[X123](X123-trouble-is-forgotten.md). `run` knew only what its polls had seen.

## Fix

The commit takes the trouble from [the ledger](../disk-ledger.md), in the same reply that lists the disk's changes.

## Test

`TestTroubleThatCannotBeSavedIsNotForgotten` and both `test/known/fixed/n1505-*.sh`.

## Cost

That of X123.
