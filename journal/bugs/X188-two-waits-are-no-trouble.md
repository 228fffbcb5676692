# X188: a deleted socket, or a wait behind a departed client, is no trouble

## Who found it

A lead from an earlier model tester's report.

## How it showed

A tester saw two jobs whose sockets had been deleted fail with no trouble. The second case was found by reading.

## Cause

Nothing noted a socket that the sweep made again, and that wait came before the meter.

## Fix

Both are a `stall`, the second if it takes over 2 s.

## Test

`TestAJobWhoseSocketWasDeletedIsInTrouble` and `TestAWritesWaitBehindOthersIsReported`.

## Cost

None.
