# N290: a guest outlived its file system, and lost writes unawares

## Who found it

A model, while fixing [N1](N1-restart-hides-failed-sync.md).

## How it showed

The data file system lost its device and was mounted again while a guest lived on. The guest reconnected, and an acknowledged
write was gone with no error.

## Cause

The receipt of N1 lies on the same file system, so its length can go back with the log.

## Fix

A receipt of this boot and another mounting now refuses the disk for as long as a client from before lives. With the guest gone,
the disk is served as after a power loss. So that both facts outlast the crash, the first receipt's name and a writer's client
file are synced. Closing a disk removes its receipts, so an orderly stop and remount refuses nothing.

## Test

`TestAGuestThatOutlivesItsFileSystemDoesNotGetTheDiskBack`. It fails on 352526e.

## Cost

Three syncs of folders at a guest's first write, except on the disk of a plain `run`. After such a crash, a guest must be
restarted even if it had flushed everything. Only ext4, XFS and F2FS show a new mounting, so on others the gap stays.

## What was tried or weighed

Refusing only when the receipt is ahead of the log missed the loss. A receipt in `/run` would be exact, but would not outlast a
new container.
