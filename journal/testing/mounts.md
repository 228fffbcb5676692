# A cached file beside a plain one

The tester was a model that had not written [the design](../one-writer-for-a-file.md). It compared a `--file` with a plain file and with an array of bytes, on
Linux 7.3 and under the emulated 6.1 and 6.12.

## Finds

| Bug | What happened | Without the trigger | State |
|---|---|---|---|
| N2873 | After a write or a punch that was not aligned, `qemu-img convert` of the file exited 0 with zeros in place of data. With `-T none` it aborted | `cp --sparse` and the socket were right, and so was 0.6.0, whose files had no holes | Fixed |
| N2870 | A program was killed while its punch waited for the node. The disk got the zeros, and the cache kept the old bytes for good | A punch that returns is seen at once | Fixed |
| N2872 | A process had the file open with `O_DIRECT`, and again without. It lost 277 of 1,160 writes while its child stored to another byte of the same page | None of 26,444 without the first handle, and none on ext4. 0.6.0 lost some either way | Fixed |
| N2871 | A file lost both its processes while the dropper waited for a read. Its reader hung | With no drop under way, the reader gets an error | Open |

**N2873.** The node's extents end at any byte, and `lseek` passed them on. The NBD server had met the same trap, and rounds them. Holes are now whole blocks
of 4 KiB. My own random mix had passed, since it took `lseek` at its word. Only the real program showed the bug.

**N2870.** The kernel drops a punched range only if `fallocate` succeeds. Now a failed or abandoned change of either kind has its pages dropped, and before
its answer, while the kernel still holds the inode's lock. The answer waits 200 ms at most, because a writer may hold the lock of a page that it has filled in part.
That is the cost: such a write takes 200 ms to fail.

**N2872.** An uncached write passes the page by. A store brings the old page in meanwhile, and the drop that follows the write then writes that page back over it.

| Option | Verdict |
|---|---|
| Uncached only for the handles with `O_DIRECT` | Not built. A mapping of one empties the cache under another's write (N1506) |
| Refuse shared mappings beside an uncached handle | Not built. It fails programs that work today |
| Patch each write-back with the writes that are under way | Not built. It needs an order between all of a page's requests |
| Cache every handle | Chosen. It deletes the choice of a handle's caching and the test of the kernel. Direct writes from threads take two to three times as long |

`bench/file-cache.sh` gave these seconds, in three runs in turn, on four cores of a machine whose load was over 100. Its other loads were level between the first two builds.

| 20,000 direct writes of 4 KiB | Every handle cached | Uncached direct writers | 0.6.0 |
|---|---|---|---|
| Through threads | 1.44, 2.30, 2.28 | 0.87, 0.96, 0.71 | 0.87, 0.86, 1.03 |
| Through AIO | 0.53, 0.77, 0.69 | 0.70, 0.67, 0.56 | 0.61, 0.74, 0.89 |

**N2871.** The dropper cannot be killed while it waits, and its descriptor keeps the connection alive. I gave it a descriptor of its own (72867298), so that the kernel
would fail the dead server's read. That passed 75 runs here, and hung on both 6.1 and 6.12, presumably because the reader asks again before the dropper gets the page.
The 75 runs proved little: they killed the whole process group, and on 7.3 that showed no hang without the change either. `umount --force` ends the hang.

## What held

| Load | Count |
|---|---|
| The random mix of six kinds of change and five kinds of read, with a killed server and a killed node, then the holes, the socket and a commit | 24,000 changes here, and 3,600 under each emulated kernel |
| `qemu-io` in four modes of cache and AIO, with a killed node, against a plain file, and copied by `cp`, `tar` and `qemu-img` | 1,600 requests, after the fix of N2873 |
| ext4 on a loop device over a second disk, with discards, a reader and a killed server | Clean under `e2fsck`, with and without direct I/O |
| Stores that were never synced, then a kill, `detach --keep`, `--resume` and `commit` | All were there. A mapped disk is refused. If its server was replaced and stopped while the node was down, `commit` refuses it as incomplete |
| `qemu-io` on a file of 7247799c, over the node's upgrade | Equal to a plain file |
| `attach --file` in a container that then ends, and a copy of the mount in another namespace | The socket refused writes for as long as the mount lasted |
| A read-only or resized disk in place of a mounted one | Refused without `--fresh` |
| Root's mount point under `realpath`, `O_NOFOLLOW`, a bind mount, `cp -a`, `tar` and `chown -R` | All right. `find -type f`, `ls -F` and Python's `copytree` take it for a link |
| A write right after a failed one, beside a reader | No stale page in 4,567 turns on 7.3, nor with the dropper held up. Not tried on the older kernels |

A node that cannot see `/sys` lets the socket write beside a dead file, whose open reader then has old bytes. [It now refuses](pages.md) (N2940).

The emulated tests passed three times out of three on crowded cores, in 207 to 375 s for each kernel.

## The changed tests

The thirteen scripts that went all need a socket's write to succeed beside a file, and their successors check that it is refused. I read the successors, and the
headers of four of the scripts. The edits of the Go tests are as strict as before.

`files/mapping-counts-as-writer` cannot be as strict as it was. A store is in the cache that `read` uses from the moment it is made. The kernel
fails `msync` without asking the server again, and a drop waits for the write-back's end, so it cannot come first. Only one open for writing at a time would
keep a second writer's bytes out of the cache, and that would refuse every program that holds the file open while another writes.

On 7247799c, the test of N2462 hangs in the socket's write, and that of N2600 without root fails in all three of its checks.

## Not tried

libvirt, a booted guest, `drain`, rsync, a punch that fails part of the way, and a punch or a direct write beside a concurrent write-back of the same page.
