# X118: a half-written source is published if its writer is idle and out of sight

## Who found it

It is a limit that [proving-sources](../proving-sources.md) records.

## How it showed

A file with an idle writer was published through a writable loop device, and from the lower layer of an overlayfs.

## Cause

The kernel says only whether a file has any writer, and a writable loop device is one. It says nothing of other machines, or of the layer under an overlayfs.

## Fix

It is open. A finished source and one whose unseen writer has paused give the same answer to every read, for any length of time. Only a checksum tells them apart.

## Tried or weighed, and dropped

Demanding a checksum wherever the kernel gives no guarantee would end plain publishing from NFS, devices and containers. Searching `/proc` for writers sees neither other users nor other containers.

## Test

`test/known/x118-*.sh`, which is expected to fail.
