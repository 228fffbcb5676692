# A dead file without `/sys`, and a second reading

The tester was a model that had written neither [the design](../one-writer-for-a-file.md) nor [its three fixes](mounts.md). It used Linux 7.3 only.

## N2940: a node without `/sys` let the sockets write beside a dead file

Such a node took a file for gone once its processes had gone, although an open reader kept its pages. Now the mount lasts until its holder reports the end.
The holder does so only if its table has no open handle, or if its own `/sys` shows that the file system has gone. The second is needed because the kernel drops
a release that an unmount overtakes, which the table cannot tell from `umount --force --lazy` of an open file. The test of the process group is deleted.

| Option | Verdict |
|---|---|
| Refuse every writable file without `/sys` | Not built. It breaks what worked in 0.6.0 |
| Go by the ledger's note of an unserved file | Not built. A server that dies while the node is down leaves no note |
| Note every open and close | Not built. It needs a synced write for each |
| The holder reports the end | Chosen |

The cost is one synced write when a file ends before its disk, which was not timed. Without `/sys`, a file that was killed while closed, or unmounted while the node was down,
also keeps writers out until `detach --keep --force` has given the disk new sockets. I first advised a plain `detach --keep`, and the test showed that this keeps the sockets.

The old program fails the test in all three ways of ending a file. It may fail only at the test's later steps, since zombies kept the old rule's process group alive for a second or two.
With a wait for their reaping, it took the write in all three.

## What held

| Load | Result |
|---|---|
| Linux under QEMU on a file, with ext4, discards, a killed server, a reader of the whole file, and `drain` | Three runs, in three modes of cache and AIO. The guest went on, and `drain` named it. Each commit was equal to the file and clean under `e2fsck`, with the guest's checksums |
| 900 unaligned writes and punches, on a disk that ends inside a page | 30 copies by `qemu-img convert` with and without `-T none`, `cp`, `cp --sparse=always` and `tar -S` were right |
| Punches that fail on a full file system | 112 failed, and the cache agreed with the disk after each |
| A punch or a direct write while its page is written back | 6,000 turns were right |
| A punch beside stores to the same page | No punch of 8,186 was lost, and no store of 15,638 |

## N2941: what did not hold, here or on ext4

A direct write is undone if another process stores to the same page meanwhile, since the kernel reads that page during the write and later writes it back whole.
The file lost 4,514 of 12,722 such writes, that of 0.6.0 lost 932 of 7,627, and a plain file on ext4 lost 282 of 31,718. On ext4, `msync` then failed with EIO. On ours it
does not. It stays open. A fix would have to patch each write-back with the writes that it has missed.

## The changed tests

I read the thirteen deleted scripts, N1840's and the edited ones against their successors. One check had been lost: that the socket takes a write again once a dead
file has been closed and unmounted. `TestADeadFileKeepsWritersOutUntilItIsClosed` has it now. `files/mapping-counts-as-writer` stays weaker, for the reason in the first report.
Two scripts had other processes read without pause. Their successor reads beside each write, from its own process.

## Not tried

A punch that fails part of the way. Only one of over 1 GiB takes two requests, and none of the 100 such that failed had zeroed its first page. Also the fix under 6.1 and 6.12, or without root.
