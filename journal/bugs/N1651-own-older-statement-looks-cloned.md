# N1651: a node that starts on a full disk is taken for a clone

## Who found it

A model tester of the core.

## How it showed

The node took a new ID, and `gc` kept the old one's images as still in use.

## Cause

A check-in that was made before the run was saved reached an origin after a later statement. Its trail lacked the run, as an old copy's
does.

## Fix

An older statement of the same process is accepted if the known one continues it.

## Cost

None.

## Test

`TestAProcessThatOvertakesItsOwnStatementIsNoClone` and `test/known/fixed/n1651-*.sh`.
