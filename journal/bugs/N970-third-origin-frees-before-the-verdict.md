# N970: a third origin freed an image before the survivor had noticed the loss

## Who found it

A model tester, who was given the latest fixes to origins to break.

## How it showed

After [N814](N814-freed-mark-outruns-the-loss.md)'s faults, a newly added origin freed a kept disk's image.

## Cause

N814's first fix had an origin ask only whether the others had judged its own run.

## Fix

It asks that of every run at the meeting.

## Test

`TestAnOriginFreesNothingUntilAllHaveReachedEachOther`.

## Cost

None beyond N814's.
