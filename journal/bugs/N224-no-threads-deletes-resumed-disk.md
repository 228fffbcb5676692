# N224: a keeper that crashed at its start cost a resumed disk

## Who found it

A model tester, working on the clients part.

## How it showed

Near a limit on tasks, the command never ran, and the disk was deleted.

## Cause

The keeper's own exit code passed for the command's.

## Fix

The keeper [confirms the start](N6-cancel-at-start-deletes-disk.md).

## Test

`TestACancelNeverMakesACommandCountAsStarted`.

## Cost

See N6.
