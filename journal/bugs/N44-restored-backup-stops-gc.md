# N44: a backup that was taken during gc stopped every later gc

## Who found it

A model tester, working on the operator part.

## How it showed

The catalogue had a removal, and the store had the record with no tombstone and no pieces.

## Cause

Tombstones were written only for news.

## Fix

An origin writes the missing tombstones at its start, each second while any is owed, and before it collects.

## Test

`TestGCWorksOnABackupWhoseTombstonesAreOlderThanItsCatalogue`, and `restoreTorn` in the simulation.

## Cost

None.
