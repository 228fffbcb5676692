# N844: a restart beside a program that takes every inode lost disks and the control socket

## Who found it

A model tester, working on the disks part. 352526e refused disks too, but took commands and writes.

## How it showed

With ten guests, three or more disks were refused and no command could reach the node. With five, every write failed.

## Cause

A clean stop deleted each disk's two sockets and its receipt. The start needed all those inodes again, from a reserve of 16.

## Fix

A stop leaves the disks' sockets, as a kill does, and the start replaces each in turn. [A write needs no
receipt](N845-upgrade-without-inodes-fails-writes.md).

## Test

`TestAStoppedNodeGivesUpNoInodeOfADisksSockets`.

## Cost

While the node is down, a client is refused rather than told that there is no such file.
