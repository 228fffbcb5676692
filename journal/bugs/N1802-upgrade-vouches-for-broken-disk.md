# N1802: an upgraded node vouches for a disk that broke under 0.5.0

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

A job's writes failed under 0.5.0, and its disk was kept. After the upgrade, `run --resume --commit` published it and exited 0. 0.5.0
does the same, as X123.

## Cause

A sound disk has no ledger, and neither has any disk of an earlier release.

## Fix

A new disk's record says `ledgered`. For any other, the node tells a commit of the trouble `unknown`. `vms` does not show it, since the
host may be sound. A 0.5.0 `run` that is under way ignores that answer, and goes by what it has seen itself and by the new node's
ledger.

## Test

`test/known/fixed/n1802-*.sh`.

## Cost

A sound disk of an earlier release needs a plain `commit`, which warns. The record has one more field.

## Tried or weighed, and dropped

Writing `unknown` into every old disk's ledger would fail the commit of each sound job that runs through the upgrade.
