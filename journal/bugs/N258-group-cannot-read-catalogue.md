# N258: a store's group could not read its catalogue

## Who found it

A model tester, working on the operator part.

## How it showed

After the origin's next change, a member's `publish --store` failed with "permission denied".

## Cause

`publish --store` had begun to read `catalog.json`, which the origin writes with its own group and mode 640.

## Fix

In a folder that is closed to other users, the catalogue's files have mode 644, as packs do.

## Test

`TestAStoresGroupCanReadItsCatalogue`.

## Cost

In a folder that has other uses, and so stays open, the group also needs the set-group-ID bit.
