# N1180: a disk that had changed its socket had no spare marker

## Who found it

A model, who read the fix of [N666](N666-lost-marker-expires-live-disk.md).

## How it showed

On a host with no inodes, the first guest of a kept or resumed disk could not be noted in its folder. It was then known only in
`/dev/shm`, and could not write.

## Cause

A new socket clears the clients' folder, and the spare went with it.

## Fix

The markers are renamed to the spare, and the folder to `clients.unused`, which takes no inode.

## Test

`TestADiskHasASpareAfterItsClientsHaveLostIt`.

## Cost

Two renames more in a keep or a resume.
