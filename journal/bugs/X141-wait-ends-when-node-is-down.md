# X141: `--wait` gives up on a node that is down

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A job with `--wait 5m` exited 75 once its node had been down for 15 s.

## Cause

The wait for the node had a limit of its own.

## Fix

It lasts until the end of `--wait`.

The other half stays: a standalone run exits 75 with no origin, even if its cache has every piece. That cache holds no names, and
the run hears of no removals, so only an origin can say what a name means.

## Test

`test/known/fixed/x200-*.sh`, and `test/known/x141-*.sh`, which is expected to fail.

## Cost

None.
