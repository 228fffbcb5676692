# N1614: an early upload stops backups

## Who found it

A model tester, of the core.

## How it showed

`backup` exited 75 during any `publish --early`, and after a killed one until its name was removed.

## Cause

The check wanted every live image whole.

## Fix

It excuses an image that has never been safe and of which the store has no record, and warns of it. No publish of such an image has exited
0. The backup has its name and the pieces that had arrived.

## Cost

None.

## Test

`test/system/backup/works-beside-early-publish.sh` and `TestVerifyAndBackupExcuseAnImageThatWasNeverSafe`.
