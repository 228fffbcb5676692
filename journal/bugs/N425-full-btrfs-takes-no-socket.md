# N425: a node that restarts on a btrfs with no room for metadata takes no command

## Who found it

A model tester, working on the disks part.

## How it showed

Another program filled the btrfs with small files. The restarted node spent its reserve, could make no socket, and took no command
until there was room. Nothing was lost. 352526e does the same.

## Cause

The reserve was data blocks, and btrfs keeps names and inodes in chunks of their own.

## Fix

On btrfs each part of the reserve also carries 500 kB of extended attributes, which lie in those chunks. An older reserve gets them
when the node starts.

## Test

`test/known/fixed/n425-*.sh`, which fails without the fix.

## Cost

8 MB of metadata on btrfs, or twice that where it is duplicated. None on other file systems.

## Tried or weighed, and dropped

2 MB was enough for the sockets, but not for the rename of a VM's record. Small files hold metadata too, but thousands would be needed.
