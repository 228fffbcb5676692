# N94: a node without a reserve did not start on a full disk

## Who found it

A model tester, working on the operator part.

## How it showed

A guest had filled an XFS disk under efbb8a3, which held no room back. After the upgrade the node exited, as it could not make
`control.sock`.

## Cause

No room for the control socket was fatal.

## Fix

The node starts without it, and tries again every second. It serves the disks whose sockets systemd has kept, and [the
others](N4-passing-read-error-deletes-disk.md) as soon as there is room.

Without systemd this is only half a fix: the old node deleted its sockets, and nothing can make them on a disk with no room. Such
a host needs room before its upgrade, as the changelog says.

## Test

`TestANodeWithNoRoomForASocketStartsAndRecovers`.

## Cost

None.

## Tried or weighed, and dropped

A socket's path is in its guest's settings, so it cannot move to another file system.

The rest was measured on a full XFS with blocks of 4 KiB. A socket takes no block, but XFS makes no inode unless it could also
make a new group of them: `bind` first worked with 196 KiB free. Removing another file first does not help, and a symbolic link to a socket
elsewhere fails in the same way. Hard links and renames do work, but the old node leaves no socket or symbolic link to give a name.

The node has nothing to give up either. In the script's case 60 KiB are free, the cache is empty, and all else is guests' records or
files of one block that it needs. Opening the overlays first, to cut off their torn tails, would free under 2 KiB.
Mounting something over the sockets' folder would take a privilege that the node does not have.

Two more ways were weighed and not built. Holding a piece of an overlay in memory, while its blocks make room for the sockets, would lose flushed writes to a
kill in between. Punching out overwritten records frees nothing on a disk whose guest wrote each block once.
