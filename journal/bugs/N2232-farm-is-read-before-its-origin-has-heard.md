# N2232: tests read `farm` before its origin had heard the last report

## Who found it

A run of the `e2e` lane on crowded cores.

## How it showed

`TestGuestsThatExitWellAreDone` saw 12 guests done on the page, and then 11 in `farm`.

## Cause

The test was wrong. The page is the first origin's, and `farm` may take the other's view. A host reports to each origin once a second, at
different moments.

## Fix

The tests wait for `farm` as they do for the page. One output must still have every part, and any failure of the command fails the test.

## Test

The same tests.

## Cost

None.
