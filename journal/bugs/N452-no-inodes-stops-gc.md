# N452: `gc` failed for good on a disk with no inodes left

## Who found it

A model tester, working on the operator's tools.

## How it showed

`gc --keep-last` removed 20 names, freed nothing on that origin, and failed on every repeat.

## Cause

Each removed name took an inode for its tombstone, and a small store's reserve has only a few files.

## Fix

A tombstone for which there is no room is a hard link to another. Any number of removals then need one inode.

## Test

`TestManyRemovalsNeedOnlyOneInode`, which fails without the fix.

## Cost

None.

## Tried or weighed, and dropped

Sizing the reserve by the number of names would take up to 250,000 files.
