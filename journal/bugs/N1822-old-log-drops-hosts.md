# N1822: a log from before a restore lets gc free a disk's image

## Who found it

[A model tester](../testing/fixes-of-the-log.md), working on the fixes to restores.

## How it showed

After a restore, a host kept a disk on an image that the lost history had freed, and was switched off. The members restarted, one on a disk from before the restore. A plain `gc` freed the image at once.

## Cause

The old log replaced the restored one whole, since that had no change by a user. What hosts had said since was lost, and a freed image has no grace.

## Fix

The member that begins the era merges the other log's hosts into its first snapshot.

## Cost

A host that was forgotten long before the restore, and is in the backup, must be forgotten again.

## Test

`fixed/n1822-old-disk-frees-absent-hosts-image.sh` and `TestAnOlderLogInheritsLaterDisksAndForgottenMembers`.
