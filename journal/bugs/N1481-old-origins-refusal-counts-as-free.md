# N1481: an earlier release's refusal counted as a free name

## Who found it

A model tester, who was given the fix of [N1442](N1442-store-publish-ignores-refusal.md) to break. 352526e asks no origin at all.

## How it showed

Beside an origin of 352526e, `publish --store` with an origin's key gave a used name to other bytes, and exited 0.

## Cause

That release answers the question only for a publisher, and its refusal counted as silence.

## Fix

The command fails, and says to upgrade or to use a publisher's key.

## Test

A script that built the third release failed without the fix.

## Cost

In a mixed farm, `publish --store` needs a publisher's key. Asking such an origin as a host does would have kept N1442 there.

## Since then

Releases no longer share a farm ([one log](../one-log.md)), so this cannot happen, and its script is gone. `TestAnUpgradeUnderGuests` checks that they refuse each other.
