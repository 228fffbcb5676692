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

## Tried and dropped

A build kept the run's list of known images beside the cache, and went by it when no origin answered. It passed the script. But it also booted a name that had
been removed, and after the farm was rebuilt it gave the old bytes for a name that now had others. Both came with only a warning. A host hears of such changes
as long as it is up, whereas this list is as old as the last run. So the refusal stays.

Only `NAME@DIGEST` could be served safely. That would be a new feature, and would not help a job that names its image as the script does.
