# N1746: `backup` copies a store that its origin has left

## Who found it

A model tester, of the operator's tools.

## How it showed

`store` was changed under `[origin]`. The manual's backup went on copying the old folder, and said "checked".

## Cause

`backup` and `verify` had a default of their own.

## Fix

Without `--store`, both take the store that `origin` would. `backup` takes its key in the same way.

## Cost

None. A store that the origin gets only as a flag must still be given to both.

## Test

`test/system/backup/copies-the-origins-present-store.sh`.
