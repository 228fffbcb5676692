# N2481: a registry's token that is cut short fails the publish

## Who found it

[A model tester](../testing/operator-last-fixes.md), with docker-registry and a token service of its own.

## How it showed

The token service dropped one connection in the middle of its reply. `publish` exited 1 at once, and its message had the service's whole address.

## Cause

Only failures before the reply's body were marked as worth a repeat.

## Fix

A reply that breaks off is asked for again, like any download. One that is whole and holds no token still exits 1. Neither message has the address.

## Test

`TestATokenThatIsCutShortIsAskedForAgain`, which fails without the fix.

## Cost

None.

## Tried and dropped

Nothing else was built.
