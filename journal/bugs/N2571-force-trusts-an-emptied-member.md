# N2571: forget --force trusts a member on an old or empty disk

## Who found it

[A model tester](../testing/origins-last-fixes.md), trying [N2200's fix](N2200-force-gives-up-missed-changes.md).

## How it showed

A tag was rolled back while one origin was off. That origin returned with a witness on an empty folder, and the other origin was forgotten by force.
The farm confirmed the earlier image, and said nothing. So did the survivor of a pair on a snapshot.

## Cause

History counted as lost only if the silent voters were a majority by themselves. But the rest of a change's majority may be a member that answers, and has lost that change.

## Fix

It also counts as lost if they are a majority with any one voter that has not woken since it started. A member cannot know whether its disk is old, and promise 7 allows one such disk at a time.

## Test

`fixed/n2571-force-trusts-an-emptied-member.sh` failed without the fix. Five tests and N701's script force a survivor that has restarted, and now accept the loss.
Four of the tests first check that the farm refuses. `TestAReturningMemberKeepsToTheNewEpochAndLosesNoImage` had its survivor give a name away unwarned, which was this bug.

## Cost

`forget --force` needs `forget --lost-history` after it also when the others have restarted since the member went away, even on sound disks. The survivor of a pair that has kept running goes on at once.

## Tried and dropped

Doubting only a member that has started with no log was not built. It misses a snapshot, and a second restart of the emptied member.
