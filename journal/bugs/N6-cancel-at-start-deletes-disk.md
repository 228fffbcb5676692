# N6: a cancel while the keeper started deleted a resumed disk

## Who found it

A model tester, working on the jobs part.

## How it showed

TERM to the group of `run --resume`, within the first milliseconds, gave a failed job although its command could not even start.

## Cause

A keeper that died without a word, by a signal or for lack of processes, was taken for a command that ran.

## Fix

The keeper reports the start, and anything else is "not started". It starts nothing once it has had a signal to stop. A child that
a signal kills between `fork` and `exec` looks like a success to Go, so the keeper also checks the kernel's flag for that.

## Test

`TestACancelNeverMakesACommandCountAsStarted`.

## Cost

Such a `run` exits with 1 or 75, as for any command that did not start, and not with 143.

## Tried or weighed, and dropped

The report alone was not enough: the new test failed once in 40 tries, in the gap before `exec`.
