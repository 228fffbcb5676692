# N478: a job that passed just before its node was killed was in trouble for an hour

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

`farm` said that its node had gone down during its boot.

## Cause

`detached.json` was saved 2 s after a change.

## Fix

A detach saves it, and waits up to a second for that.

## Test

`TestLastFiguresAreSavedWhenADetachReturns`.

## Cost

One synced write in each detach, even of a disk that was never synced.
