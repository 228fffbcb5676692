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

## Mappings, `sendfile` and `splice`

These use the page cache all the same, and the kernel asks nothing once it has a page. The server now takes a lease from the node before it
fills one. Another process's change recalls the lease, and gets its reply only once the server has had all pages dropped. The server also
drops them when it loses the node, and so does a new server at its start.

A disk without a lease pays one atomic load for each write. With one, a write through a socket costs the start of a process, and the reader must
load its pages again.

| Weighed and dropped | Why not |
|---|---|
| FUSE's own notice, for the written range | It waits unkillably for pages that are being read, and its thread keeps the connection open. A kill of the server just then would hang the file for ever |
| Waiting 5 s for the server, as the first fix did | The write returned, and the mapping stayed old |
| A lock that the server holds in the data folder, in place of the lease's file | The folder's volume could not be unmounted |
| Failing the write when the wait is over | An onlooker's mapping would give the guest an error |

## While the server or the node is away

Only the server can have pages dropped, so while it does not run, the write waits. A lease is now a file in the VM's folder, which the node's next
run loads. It ends only with a release, which any server of that mount sends after a drop has succeeded, or once the server, the holder and all who had the file open
are dead. After 5 s the node logs those processes.

The cost is availability: a stopped server stops the socket's writer, if a program has mapped the file. Each lease also costs a small file without a sync, and
one more call. On a host that has no room for that file, a mapping's read waits.

Two limits remain. A node of 0.5.0 knows no leases, so pages from its time are dropped only when the server has reached its successor.
And if a file has [lost both its processes](X133-file-server-killed.md), the node cannot wait for a child that has outlived the opener, or for an opener in another PID namespace.

## Test

The four `test/known/fixed/x172-*.sh`, which fail without the fixes, `TestEveryWayToSyncReachesTheNode` and `TestAChangeWaitsForOthersLeasesAlsoAfterARestart`.
