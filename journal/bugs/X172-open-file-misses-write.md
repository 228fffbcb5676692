# X172: an open file misses a write through the socket

## Who found it

A model that tested several disks and files.

## How it showed

A program that had the file open read old bytes after another's flushed write through the socket.

## Cause

The kernel cached pages, and only an open dropped them.

## Fix

Every handle has `FOPEN_DIRECT_IO`. Clearing the cache in its place would make each write on a socket wait for the file's server.

It costs read-ahead: 20,000 reads of 4 KiB in order took 0.77 s in place of 0.12 s, in one run on a busy machine. Guests with `O_DIRECT` already
ran this way. Before Linux 6.6, a shared `mmap` of such a handle fails with ENODEV.

**A mapping still misses such a write.** The kernel tells the server of no `mmap`, and asks nothing once a page is loaded. Refusing shared mappings
would break working programs, and leave private ones as they are. Clearing pages on a timer would only shorten the time. Neither was built.

## Test

`test/known/fixed/x172-open-file-misses-write-through-socket.sh` and `TestEveryWayToSyncReachesTheNode`. `test/known/x172-mapping-misses-write-through-socket.sh` shows the rest.
