# N1821: a copy whose changes were given up removes a live image

## Who found it

[A model tester](../testing/fixes-of-the-log.md), working on the fixes to restores.

## How it showed

Of two changed copies of a lone store, one had its log moved away, as the manual says. Its `rm` then removed the image from the farm. 0.5.0 does the same when it joins the copies.

## Cause

An origin proposes the tombstones that the log lacks. The fix of [X193](X193-other-history-removes-image.md) stopped that only for those in a log that the origin had set aside itself.

## Fix

A folder that has had a log, and starts without one, proposes none of its tombstones. They still count if it founds a new log.

At first only memory knew which those were, so after a kill the next run found them beside the farm's log, and proposed them. The origin then deleted them before it saved a log that lacked their removals, which caused [N2530](N2530-lagging-witness-undoes-removal.md). It now saves that they are in doubt.

## Cost

If the others are restored from a backup while one member's log is damaged, that member's later removals are lost with its other changes.

## Test

`fixed/n1821-given-up-copy-removes-image.sh` and `TestAMemberThatHasGivenUpItsLogRemovesNothing`. `TestAMemberThatIsKilledAsItGivesUpItsLogRemovesNothing` cuts the power at the deletion, and failed without the second part.
