# N2730: a member that was away vouches for a backup

## Who found it

A model, reading the rules of the backup's mark while it extended them to [every copy](../copied-logs.md).

## How it showed

The witness was off while a tag moved. One origin was then restored from an earlier backup, and the other emptied. When the witness returned, the farm
confirmed the old tag, and asked for nothing.

## Cause

Any member with a log of its own ended the mark, if it had all that the backup had. That shows that the backup adds nothing to it, and not that it lacks nothing.

## Fix

The mark stays while the voters that are on a backup, on an empty disk or silent are a majority, and every member takes it if those that answer are.

## Cost

Two of three members that lose their stores at once need `forget --lost-history`, even if the third was up to date.

## What stays

A backup from before a loss that has since been accepted has no mark, and promise 7 covers only one member at a time there. Two emptied members had none
either, until [N2802](N2802-emptied-majority-takes-stale-log.md).

## Test

`restores/absent-witness-vouches-for-no-backup` fails on 7247799c. `TestAMemberThatWasAwayDoesNotVouchForABackupOfAMajority` has 40 seeds of it, and two
tests beside it check that one copy at a time, and a lone origin's growth, still need no operator.
