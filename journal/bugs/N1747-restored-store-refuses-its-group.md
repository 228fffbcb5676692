# N1747: a restored store refuses its group

## Who found it

A model tester, of the operator's tools.

## How it showed

After a restore, `publish --store` by a member of the group failed with "permission denied".

## Cause

A backup's folders took their modes from the backup's own, which is private, and its log had mode 600.

## Fix

What is directly in a backup gets the mode and group that it has in the store. The backup's own folder stays private, so publishers cannot
change backups.

## Cost

None.

## Test

`test/system/restores/store-admits-its-group.sh`.
