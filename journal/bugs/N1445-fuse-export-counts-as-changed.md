# N1445: an idle FUSE export of QEMU is refused as changed (no promise broken)

## Who found it

A model tester, working on origins. 352526e does the same.

## How it showed

`publish` of a read-only file of `qemu-storage-daemon`'s FUSE export says that it has changed, if the publish takes a second.

## Cause

That export gives the present time as the file's times.

## Why it stays

To `publish`, that is a file which is being written, and the manual says that it refuses those. Nothing is bound or lost. Ignoring the times on FUSE would
hide real writes on a network file system whose pages are cached. The manual now names the case, and says to publish the image behind the export.
