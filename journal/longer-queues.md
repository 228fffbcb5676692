# Queues that are longer than their record

At bd3661c no guest booted over vhost-user-blk on Debian 13's QEMU 10.0.13, with the manual's own recipe. Every test passed, since
all used QEMU 7.2. QEMU 10.0.13 asks for a record of unfinished requests with 128 entries (`GET_INFLIGHT_FD`), and then offers its guest a
queue of 1,024. The node refused that queue, QEMU reconnected, and so on for ever. Older releases do the same on virtio-mmio.
Our wrong guess was that the size in that message bounds the queue. `qemu-storage-daemon` boots such a guest.

| Option | Verdict |
|---|---|
| Tell users to add `queue-size=1024` | It works, but the default recipe must |
| Serve such a queue with no record | A restart of the node would then lose requests, or answer them twice |
| Make every record 1,024 entries long | A running guest carries its file from release to release, and the reply's size field would be the only sign of its layout |
| Append a spare record of 1,024 entries for each queue | Chosen. The first part of the file keeps its layout, and the spares are 16 KiB each, of a sparse file |

A guest with a longer queue cannot outlast a rollback to bd3661c, which could never have booted it.

## Testing against two releases

| Way to get QEMU 10 on Debian 12 | Verdict |
|---|---|
| Install it from Debian 13 | It would replace the machine's C library, and QEMU 7.2 |
| A chroot | It needs root, and the tests' sockets would have to be mounted into it |
| Unpack it with its dependencies, and start it through their own loader | Chosen, as `test/linuxguest/get-qemu`: 90 packages and 187 MB, in 12 s, or 4 s when nothing has changed |

Five tests now run with both, side by side. They cover NBD and vhost-user-blk, restarts of the node, and a Linux guest.
