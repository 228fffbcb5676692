# N225: a full `vms/` on its own file system could not keep a disk

## Who found it

A model tester, working on the clients part.

## How it showed

`detach --keep` failed with ENOSPC.

## Cause

The reserve was in the data folder, where giving it up freed nothing for the records.

## Fix

Such a `vms/` has a reserve of its own.

## Test

`TestAFullFileSystemOfItsOwnForTheVMsCanStillKeepADisk`.

## Cost

1 MiB.
