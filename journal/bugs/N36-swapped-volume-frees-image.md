# N36: another volume at `vms/` released the first one's images

## Who found it

Model testers, working on the operator and machines parts.

## How it showed

A host ran for a while with a spare ext4 disk at `vms/`. `gc` freed the image of a kept disk on the first one.

## Cause

The folder was known by its inode number, which is 2 at the root of every ext4 file system.

## Fix

`vms/.mark` has a random text, which the ledger repeats. Another mark, or none, makes a new host. A ledger of an earlier release takes
the mark that it finds.

## Test

`TestAnotherVolumeForTheVMsMakesAnotherHost`.

## Cost

One small file. A volume that is swapped during the upgrade itself is not noticed.

## Tried

The file system's ID from `statfs` is only the device's number on XFS, and can change at a reboot.
