# N454: `gc --keep-last` removed nothing when the first origin was full

## Who found it

A model tester, working on the operator part.

## How it showed

The origin whose address sorts first was full, and six releases went out with `--min-origins 1`. `gc --keep-last 3` exited 0 and removed
none of the nine.

## Cause

Only the images that the deciding origin held counted as newer.

## Fix

It asks the others what they hold, and counts those too.

## Test

`TestKeepLastCountsReleasesThatOnlyAnotherOriginHolds`.

## Cost

One more call to each other origin. The images that stay may have one copy until the full origin has caught up.
