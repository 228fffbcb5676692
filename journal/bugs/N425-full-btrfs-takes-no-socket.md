# N425: a node that restarts on a btrfs with no room for metadata takes no command (open)

## Who found it

A model tester, working on the disks part.

## How it showed

Another program filled the btrfs with small files. The restarted node spent its reserve, could make no socket, and took no command
until there was room. Nothing was lost. 352526e does the same.

## Cause

The reserve is data blocks, and btrfs keeps names and inodes in chunks of their own.

## Fix

None. Such a host also has [N301](N301-full-btrfs-refuses-sound-disk.md).

## Test

`test/known/n425-*.sh` shows it.

## Cost

The host waits for room.

## Tried or weighed, and dropped

Giving the reserve's files large extended attributes, which count as metadata, passed the script three times, but before N428 was fixed, and was not kept.
