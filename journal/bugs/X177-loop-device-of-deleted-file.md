# X177: a loop device whose file is deleted is published while in use

## Who found it

A model that tested the origins, as a lead.

## How it showed

A read-only loop device of a deleted file was published while a process had that file open for writing. A busy writer was noticed.

The lead's other half did not repeat: a mapped writer in an overlayfs's lower layer was noticed in five runs of five. An idle one is [X118](X118-idle-writer-out-of-sight.md).

## Cause

A deleted file cannot be opened to ask for its writers, and that counted as having none.

## Fix

Such a device needs a checksum.

## Cost

That checksum.

## Test

`TestALoopDeviceWhoseFileIsDeletedNeedsAChecksum`.
