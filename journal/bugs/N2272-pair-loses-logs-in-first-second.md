# N2272: a pair that loses both logs in the farm's first second begins a new farm

## Who found it

[A model tester](../testing/last-fixes-of-the-log.md), looking for the mistake of [N2201](N2201-log-lost-in-a-farms-first-second.md) elsewhere.

## How it showed

Two origins were stopped straight after their first publish, and their logs were deleted. They then said that its tag was not found, with no word of a loss.

## Cause

Only a lone origin marked its folder before it answered the first change.

## Fix

Any origin does. One mark among the founders is enough to show the loss.

## Test

`TestOneOfAPairHasMarkedItsFolderWhenTheFirstChangeIsAnswered`, which failed before.

## Cost

A farm's first change waits for one more small file on the origin that answers it.
