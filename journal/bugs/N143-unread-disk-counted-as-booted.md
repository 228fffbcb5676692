# N143: a disk that was never read counted as booted

## Who found it

A model tester, working on the watch part.

## How it showed

An image had `booted` at 1, and `boots` at 0.

## Cause

Any VM that ended calmly counted.

## Fix

Only one with a boot time does.

## Test

`TestAGuestThatNeverReadHasNotBooted`.

## Cost

None.
