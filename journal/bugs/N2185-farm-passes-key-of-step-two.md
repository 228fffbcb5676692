# N2185: `farm` passes a key that missed the last step of a rotation

## Who found it

A model tester, working on the operator's tools.

## How it showed

The origins had had step 3. `farm` gave no warning for a pipeline's key of step 2, which still trusts the leaked farm.

## Cause

The command compared the keys only while the origin's own trusted two farms.

## Fix

It compares them whenever it knows the origin's.

## Test

`test/known/fixed/n2185-*.sh`, which failed without the fix.

## Cost

None.

## Tried and dropped

Nothing.
