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
fills one. Another process's change recalls the lease, and gets its reply only once the server has had all pages dropped. A lease also ends
with the node, and a new server drops the pages at its start.

A disk without a lease pays one atomic load for each write. With one, a write through a socket costs the start of a process, and the reader must
load its pages again.

| Weighed and dropped | Why not |
|---|---|
| FUSE's own notice, for the written range | It waits unkillably for pages that are being read, and its thread keeps the connection open. A kill of the server just then would hang the file for ever |
| Waiting for the server without limit | A stopped server would stop the socket's guest |
| Failing the write when the wait is over | An onlooker's mapping would give the guest an error |

## Still open

The node waits 5 s. If the server is stopped, or a page's read takes longer, the write returns, and the pages stay old until the server goes on. They are
also old for a moment as the server or the node restarts. Only the server can have them dropped, so while it does not run, the write must wait, fail or be missed.

## Test

The three `test/known/fixed/x172-*.sh`, which fail without the fixes, `TestEveryWayToSyncReachesTheNode` and `TestAChangeWaitsForOthersLeasesButNotForEver`.
`test/known/x172-*.sh` shows the rest.
