# N26: gc removed a release that was published into a new store

## Who found it

Two model testers, working on the origins and the operator part.

## How it showed

`publish --store` into a replaced disk numbered the release 1, and `gc --keep-last` took it for the oldest. After `rm` and `gc` of
the newest image, it also reused that image's number.

## Cause

`store.Bind` counted only that store's records, and the catalogue kept the lowest number.

## Fix

`publish --store` numbers from the saved catalogue, and marks the record `unranked`. A meeting of all origins numbers it again.
`--keep-last` counts only images that are surely newer. [One authority for names](../one-authority.md) has the design.

## Test

`TestAReleaseIntoAnEmptyStoreIsTheNewest`, `TestAStoreDoesNotReuseAFreedImagesNumber`,
`TestImagesFromStoresThatWereApartPushNoneOfEachOtherOut`, and `seedDisk` in the simulation.

## Cost

Where the order is unknown, `--keep-last` keeps more than it was asked to, until later releases replace those.

## Tried or weighed, and dropped

Ranking such an image as the newest, and no more, lets an old image from a store that was long away push the real newest out.
Breaking a tie by the clock failed the simulation's seeds 2179 and 7562.
