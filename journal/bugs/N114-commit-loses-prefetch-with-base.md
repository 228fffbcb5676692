# N114: a commit lost its inherited prefetch with its base

## Who found it

A model tester, working on the disks part.

## How it showed

Once the base was collected, the commit's first storm was cold.

## Cause

A plan follows ancestors that the store still has, and `gc` deleted the base's profiles.

## Fix

Before they are deleted, up to three are given to each commit of that base that has fewer of its own. A commit has its base's
offsets, so they need no translation.

## Test

`TestACommitKeepsItsPrefetchWhenItsBaseIsCollected`. It fails without the fix.

## Cost

Up to three more profile files for each such commit. What the base itself only borrowed from an ancestor is not passed on.
