# N470: `discard = 0` in a table cancelled `keep = true`

## Who found it

A model tester, working on the jobs part. It is new since 352526e.

## How it showed

`detach` deleted the disk, where with `discard = false` it kept it.

## Cause

Any text but `false` counted as a choice of the opposite flag.

## Fix

The flag's own parser decides.

## Test

`TestTheStrongerSourceChoosesBetweenOpposites`.

## Cost

None.
