# N663: a container published an image that its host had mounted

## Who found it

A model tester, working on disks.

## How it showed

The host had a file loop-mounted, and `publish` saw it under another path. It exited 0, and bound a file system without its newest files.

## Cause

A loop device's file was found by its path in `/sys`, and one that led nowhere was taken for another file.

## Fix

Such a device counts as the file's writer if it has the file's size, or if it has its name and the file is open for writing. A read lease,
which the kernel grants only on a file with no writer, clears the file.

## Test

`test/known/fixed/n663-*.sh`. It fails without the fix.

## Cost

A file is refused wrongly if it fits a hidden loop device, and is open for writing or belongs to another user. The message says what to do.

## Tried or weighed, and dropped

`LOOP_GET_STATUS64` names the inode, but needs the device's node, which a container lacks.
