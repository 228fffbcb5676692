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
run loads. It ends only with a release, which any server of that mount sends after a drop has succeeded, or once the kernel has let go of the file
system. After 5 s the node logs the wait.

The cost is availability: a stopped server stops the socket's writer, if a program has mapped the file. Each lease also costs a small file without a sync, and
one more call. On a host that has no room for that file, a mapping's read waits.

## A file that has lost both its processes

Its pages stay in every mapping, and nothing can drop them. A lease first listed the file's openers, and ended with the last of them. That missed a
child that had outlived the opener, and any opener in another PID namespace. A lease now names the mount's device, whose folder in
`/sys/devices/virtual/bdi` lasts until the file is unmounted and closed everywhere. The folder's inode tells it from a later device with that number.

So if both processes are killed while the file is mapped, a write through the socket waits until the dead file is also unmounted, as by
`attach --resume --file`. A node that cannot see `/sys` waits until it can. Each attach with a file makes one more call.

| Weighed and dropped | Why not |
|---|---|
| Looking for the device in `/proc/*/maps` | The node may not read other users', and a fork can slip past the search |
| `ustat` on the device | arm64 lacks it, and containers forbid it |
| The openers, where `/sys` is hidden | It keeps the old mechanism only to keep its wrong reads |

## Under a node of 0.5.0

That node knows no leases. The server used to fill pages all the same, and [drop them at the upgrade](N2251-mapping-stays-old-after-upgrade.md), which left
them old until then and for a moment after. Now it fills none, so `mmap`, `sendfile` and `splice` wait for the upgrade as for a node that is down, and
fail after 10 minutes. Later opens of the file wait behind them. The attach warns of this. Plain reads and writes work as before.
Making the server the disk's writer meanwhile would keep pages true too, but an onlooker's mapping would then bar the guest.

## Still open

A file that 0.5.0 has mounted keeps its old server, and with it the whole bug. That process holds the only descriptor of the FUSE connection, so
no new one can take over. The node could only refuse every write through the socket while such a file is open, which would stop guests at the upgrade.
`test/known/x172-*.sh` shows it.

## Test

The five `test/known/fixed/x172-*.sh` and `n2251-*.sh`, which fail without the fixes, `TestEveryWayToSyncReachesTheNode`,
`TestAChangeWaitsForOthersLeasesAlsoAfterARestart` and `TestALeaseBindsUntilItsFileSystemIsKnownToHaveGone`.
