# N740: an upgrade on a host with no inodes refuses running guests' disks

## Who found it

A model that was given the fixes of disks to break. It came from N666's fix, and was never released.

## How it showed

A host of 352526e had 12 kept disks, 8 guests and no inodes left. The upgraded node spent its whole reserve, refused four guests'
disks, and had no control socket. No data was lost.

## Cause

As it loaded each disk, the node made the spare marker that `attach` now makes. Those took the inodes that the old node's sockets had
freed, and that the later sockets needed.

## Fix

A start makes no spare. A disk from an earlier release makes its first marker when a client connects, as a disk does whose spare is in
use: from the guests' half of the reserve, and again each second if that fails.

## Test

`test/known/fixed/n740-*.sh`.

## Cost

None.

## Tried or weighed, and dropped

Making the spares once the node is up would need each disk's lock, for a case that the retry already covers.
