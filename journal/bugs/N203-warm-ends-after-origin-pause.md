# N203: an origin's stall ended `publish --warm` and moved the tag

## Who found it

A model tester, working on the core.

## How it showed

After a stall of 6.5 s the origin took all hosts for down, and the command took that one answer as final.

## Cause

An absent host is not waited for, however briefly it has been absent.

## Fix

The wait of 10 s after a host leaves, from [N83](N83-warm-returns-before-new-share.md). The hosts check in again within it.

## Test

`TestWarmingWaitsForAHostThatLeavesForAMoment`. It fails without the fix.

## Cost

As for N83.
