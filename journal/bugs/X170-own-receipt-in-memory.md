# X170: a killed member forgets that a change was lost

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

A member was killed just after it had taken another's log. A tag's rollback was then undone without a word.

## Cause

Its own receipt was only in memory.

## Fix

The old log is set aside before the new one is saved, and the member wakes only after that. Each start shows that log's receipt again, until the loss is accepted.

## Cost

A member with a full disk cannot rejoin from another history.

## Test

`TestALogThatLosesIsSetAsideAndStopsTheFarmThroughRestarts` and `fixed/x170-killed-member-forgets-lost-change.sh`.
