# N2242: a replaced member logs old changes as new

## Who found it

A model tester of [the fixes to restores and keys](../testing/fixes-of-restores-and-keys.md).

## How it showed

An emptied member logged a publish by a key at a time after that key's revocation. No release has this bug.

## Cause

Since [X131](X131-change-is-logged-on-one-origin.md), a member logs each entry that it applies, and the line had only the time of that.

## Fix

The line ends with `at`, the time at which an origin took the command. A `forget` of a member has none.

## Test

`TestAnAuditLineHasTheTimeOfItsChange` failed without the fix.

## Cost

About 30 bytes in each such line.
