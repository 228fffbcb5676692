# N2482: `publish` ignores TERM while a credential helper hangs

## Who found it

[A model tester](../testing/operator-last-fixes.md), with docker-registry and a helper that was a shell script.

## How it showed

The helper waited for a child. `publish` still ran 10 s after a TERM, and needed KILL.

## Cause

The library kills the helper at a cancel, but then waits until its output is closed, which the child keeps open.

## Fix

`publish` stops waiting at the cancel. The helper's child is left to end by itself.

## Test

`TestAHungCredentialHelperDoesNotOutlastACancel`, which fails without the fix.

## Cost

None.

## Tried and dropped

Nothing else was built. The library has no setting for that wait.
