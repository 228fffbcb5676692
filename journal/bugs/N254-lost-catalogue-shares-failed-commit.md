# N254: a damaged catalogue shared a failed commit

## Who found it

A model tester, working on the operator part.

## How it showed

This was a gap in the fix of [N63](N63-failed-commit-on-one-origin.md). After the damage, the origin took the commit's record for a
finished image, and that won on every origin.

## Cause

Only the catalogue said `unfinished`.

## Fix

The record says so too, and is replaced once the commit has succeeded.

## Test

`TestALostCatalogueNeitherSharesNorHidesACommit`.

## Cost

One more small write on each origin for each commit. If every catalogue is lost in the second before that write, the commit must be
repeated.

## Tried or weighed, and dropped

Taking every commit that the catalogue lacks for unfinished would hide confirmed ones on a farm's only origin.
