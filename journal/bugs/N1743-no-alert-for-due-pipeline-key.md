# N1743: no alert for a pipeline's key that is due

## Who found it

A model tester, of the operator's tools.

## How it showed

The CI's key and the jobs' key were due and in use, and `swarmboot_farm_due_keys` stayed 0.

## Cause

An origin counted only the keys of daemons.

## Fix

It also notes each command's key that calls while due, until that label calls with a renewed key, is revoked, or expires. It keeps
those in memory only, so after a restart the alert returns with the key's next use.

## Cost

A key that is issued for one job raises the alert too, if the job uses it in the last third of its life.

## Test

`TestACommandsDueKeyShowsUntilItIsRenewed`.
