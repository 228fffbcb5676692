# N1145: a missing catalog.json cost a tagged release

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

The only origin lost `catalog.json`. It started with no complaint, `verify` passed, and `gc --keep-last 1` freed the release that had had the tag.

## Cause

A missing file was taken for a new store's. Only [a damaged one](N242-damaged-catalogue-loses-tags.md) counted as a loss.

## Fix

`farm.json` is written only once `catalog.json` exists. Beside it, a missing catalogue counts as damaged, also for `verify` and `publish --store`.

## Test

`TestAnOriginThatMayHaveLostItsTagsRemovesNothing`. Two tests and the simulation delete the file on purpose, and now also accept the loss
as an operator would.

## Cost

After deleting `catalog.json`, the operator must also delete `catalog.json.damaged`. A store with no `farm.json` is not covered.

## Tried or weighed, and dropped

Making `catalog.json.damaged` a condition of starting. The simulation showed that an origin on a full disk then served nothing.
