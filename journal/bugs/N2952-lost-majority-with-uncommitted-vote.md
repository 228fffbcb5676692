# N2952: a lost majority was not counted if its last vote was uncommitted

## Who found it

A model tester, reading the fix of [N2802](N2802-emptied-majority-takes-stale-log.md).

## How it showed

A member of a pair saved the entry that gave a third member its vote, and was cut off before it heard of the commit. The other two made a change, and were emptied.
They took the log that was left, and confirmed reads of it with no mark.

## Cause

The lost members were counted among the committed voters, of whom they were one of two.

## Fix

They are counted before and after each uncommitted entry, by the code that `forget --force` already had for that.

## What stays

N2953: an era that has only been founded counts as having lost nothing, since a farm that grows looks the same. So a member that dies between a founding and that era's first entry
still gives an emptied majority its log with no mark. Promise 7 states that, and `TestAnEmptiedMajorityGoesUnnoticedBesideALogThatWasOnlyFounded` shows it.

## Test

`TestAnEmptiedMajorityCountsAlthoughItsLastVoteIsUncommitted`, all 40 seeds of which failed.
