# N37: a store deleted its user's files

## Who found it

A model tester, working on the origins part.

## How it showed

`publish --store` on a folder that had an `incoming/` deleted all in it, the input included. An origin emptied `checked/`.

## Cause

Both deleted whatever they listed. So did the reserve, and `gc` for any `packs/*.pack` that it could not read.

## Fix

Only a name of the store's own form is deleted, and in `reserve/` only with a size that the store could have given it.

## Test

`TestFilesThatAreNotTheStoresOwnStay`.

## Cost

Nothing.
