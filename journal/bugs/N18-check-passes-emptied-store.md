# N18: `images --check` passed a store that was emptied under its origin

## Who found it

A model tester, working on the operator part.

## How it showed

The origin copied the images again and passed. After its restart and the other's replacement, the tags were gone and a removed name
was free.

## Cause

Catching up wrote only what was news to the origin's memory.

## Fix

For a check, each origin writes its whole catalogue, its list of hosts and any tombstones that are missing.

## Test

`TestTheCheckPutsTheCatalogueOnADiskThatWasEmptied`.

## Cost

Two writes of each of those files for a check.

## Tried or weighed, and dropped

Reading the files back to compare them is more code, and ends in the same write.
