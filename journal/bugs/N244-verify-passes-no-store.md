# N244: `verify` passed a folder with no store

## Who found it

A model tester, working on the operator part.

## How it showed

It exited 0 for a store's parent, or for a mount point with nothing mounted.

## Cause

Any folder opens as an empty store.

## Fix

It fails unless the folder has `packs/` or `removed/`.

## Test

`TestOperatorsDay`.

## Cost

Nothing.
