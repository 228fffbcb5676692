# N2241: a member of 0.5.0 strips a backup's mark

## Who found it

A model tester of [the fixes to restores and keys](../testing/fixes-of-restores-and-keys.md).

## How it showed

A farm was restored from a copy by `backup` while its witness still ran 0.5.0. It confirmed an old tag at once, although the manual says that it
refuses. An upgrade that has gone wrong is a likely time for a restore.

## Cause

The emptied member took the log without [the mark](X103-every-copy-rolled-back.md), which it does not know. It then passed for a member with a log of its own, and
vouched for the backup.

## Fix

A member with the mark gives its log to no member of 0.5.0, and `farm` says which to upgrade. A sound one needs no log from a backup, and still
vouches for it. An origin of 0.5.0 that is itself started on the backup ignores the mark, so the manual's first step is to upgrade.

## Test

`test/system/upgrades/old-member-keeps-backups-mark.sh` failed without the fix. It also restores one member beside sound ones.

## Cost

Such a farm takes no change, not even `forget --lost-history`, until its old members are upgraded or forgotten.

## Tried and dropped

Refusing only the old member's word was dropped by argument. An old origin would still confirm tags by itself, and any old member would vouch once
it was upgraded.
