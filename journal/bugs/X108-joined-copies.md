# X108: two changed copies of a lone store lose one's changes

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

Each copy got a tag, and they were made peers. One log was overwritten.

## Cause

The log with more changes counted as the better one.

## Fix

They no longer join. Both keep their logs, and say how to give one up. A merge was weighed and dropped: two moves of one tag have no order, and gc may have freed what the other copy tagged.

## Cost

They give no tags until the operator has chosen.

## Test

`TestCopiesOfALoneStoreThatHaveBothChangedKeepTheirLogsAndGiveNoTag` and `fixed/x108-joined-copies-lose-changes.sh`.
