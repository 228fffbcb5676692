# N1542: a backup passes without the removed image under a disk

## Who found it

A model tester, of the operator's tools.

## How it showed

`backup` of an origin that was catching up said "checked", and `verify` of that backup exited 1.

## Cause

The two commands each had a list of what a store must hold. That of `backup` had only the removed images of which the store had a record.

## Fix

Both use `Folder.Inspect`. It needs every live image, every removed one that `gc` would keep, and every digest on which a disk stands.

## Cost

Both commands fail while a removed image that `gc` still spares is lost on every origin. Detaching its disks and running
`gc` ends that.

## Test

`test/known/fixed/n1542-backup-passes-without-a-disks-image.sh`.
