# N259: damage to every catalogue made another farm

## Who found it

A model tester, working on the operator part, minutes after [the farm's identity](N39-old-farms-backup-removes-images.md) had landed.

## How it showed

`catalog.json` was damaged on both origins, and cured by the runbook. The farm then refused its own backups as another farm's.

## Cause

The ID was only in that file.

## Fix

`farm.json` repeats it. That also keeps the ID when an earlier release rewrites `catalog.json`.

## Test

`TestAFarmOutlastsDamageToEveryCatalogue`.

## Cost

One small write, when a farm is founded.

## Tried

`hosts.json` names the farm too, but only once a host has spoken, and it may name an earlier one.
