# N1613: a file and a socket bar each other

## Who found it

Models that tested jobs and disks.

## How it showed

One QEMU with `{drive}` and `{file:data}` got EPERM on whichever disk it wrote second.

## Cause

A VM had one writer for all its disks, and the file's server is another process than its guest.

## Fix

The node counts a process named `serve-files` as a client of each disk separately. Each disk still has one writer, so a process gains nothing
harmful by taking that name. The markers already name their disks, so no format changes. A disk's `processes` list the server once for each open file.
If `/proc` hides the server's name from the node, the old rule applies.

## Test

`test/system/files/file-and-drive-work-together.sh` and `TestEachDiskHasOneWriterAmongFilesAndSockets`.
