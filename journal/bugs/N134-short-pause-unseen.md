# N134: a pause of 2.6 s showed nowhere

## Who found it

A model tester, working on the watch part.

## How it showed

It made a read late, and the host was not `slow`.

## Cause

The beat was a second, and only gaps of over 3 s counted.

## Fix

The beat is 200 ms, and any gap of over 2 s counts.

## Test

`TestAnyPauseThatMakesAReadLateIsNoticed`.

## Cost

Four more wake-ups a second. A pause of 1.8 to 2 s may be reported too.
