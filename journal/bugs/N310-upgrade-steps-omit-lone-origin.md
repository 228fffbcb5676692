# N310: the upgrade steps left out a farm that has retired all origins but one

## Who found it

A model tester, who was given the fixes of origins to break.

## How it showed

A farm without `--peers` had retired its second origin under the third release. After the upgrade it refused every publish, with a
message that says to give the origin its own address.

## Cause

An origin without `--peers` takes no change if its farm has ever had another, since a forgotten origin can come back.
`docs/origins.md` says so, but the upgrade steps spoke only of those who run several.

## Fix

The behaviour is right, so the step and the table were corrected.

## Test

None: only a document changed.

## Cost

Nothing.
