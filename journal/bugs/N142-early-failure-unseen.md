# N142: a job that failed before its first read showed no failure

## Who found it

A model tester, working on the watch part.

## How it showed

It was `ended`, and in no count but `guests`.

## Cause

The outcome was heeded only if the guest was reading.

## Fix

An abrupt end before the first read is `cut short`.

## Test

`TestAGuestThatNeverReadHasNotBooted`, `TestARefusedDiskARetryAndADisputeInABrowser`.

## Cost

None.
