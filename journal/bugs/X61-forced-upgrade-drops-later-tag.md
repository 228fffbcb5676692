# X61: `forget --force` in an upgrade drops the absent origin's later tag moves

## Who found it

[A tester](../testing/breaking-the-log.md).

## How it showed

A tag was rolled back on one origin of 0.4.0 while the other was down. The other was upgraded, and went on alone by `forget --force`.
When the first returned, upgraded too, the tag stayed at the old image, and nothing said that a move was lost.

## Cause

Only a founding reads an older catalogue. A member that joins later brings just its store's records and tombstones, and neither it nor a host
has a receipt from before the log.

## Fix

A founding that is forced without an origin of the older catalogue begins with lost history, so tags are refused until the operator accepts that.
Having the returning member compare its older tags with the log's would raise no false alarm, but it leaves the tags stale until that member is back,
and for good if it never is.

## Test

`fixed/x61-forced-upgrade-drops-later-tag.sh`.
