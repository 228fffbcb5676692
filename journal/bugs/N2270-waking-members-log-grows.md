# N2270: the log of a member that cannot wake grows without limit

## Who found it

[A model tester](../testing/last-fixes-of-the-log.md), reading the second fix of [N1616](N1616-member-never-regains-vote.md), which caused it.

## How it showed

A witness on the wrong port followed 200 moves of a tag. It kept all 211 entries, where an origin kept 83. It replays and saves them all
with each new one, so each costs more than the last.

## Cause

Only a member that is awake compacted its log. One that was waking used to get a later base with each whole log, and a tail has none.

## Fix

A waking member compacts by the same rule, whenever it takes a log that continues its own.

## Test

`TestAMemberThatCannotWakeCompactsItsLog` and `fixed/n2270-*.sh`. Both failed before.

## Cost

A waking member makes a snapshot after every 64 entries, as the others do.
