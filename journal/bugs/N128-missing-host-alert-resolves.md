# N128: the alert for a missing host resolved while it was dead

## Who found it

A model tester, working on the operator part.

## How it showed

An origin on a new disk, which caught up late, never listed the host. The alert takes the origins' minimum.

## Cause

The catalogue's hosts were expected once, 1.5 s after the start.

## Fix

The origin follows the catalogue's hosts every second, and expects each address once, so that a missing host still lapses after a
day.

## Test

`TestEveryOriginMissesAHostUntilItIsForgottenByItsID`.

## Cost

A copy of the table of hosts each second.
