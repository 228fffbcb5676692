# A file is its disk's only writer

## The problem

A disk with a `--file` had two ways in, with the kernel's page cache between them. 0.6.0 kept the two true to each other by passing the
cache by, and by [leases](bugs/X172-open-file-misses-write.md) for the pages that mappings use all the same. A write through a socket recalled the lease,
and waited until the pages had gone. That took a string of further fixes (such as N2251, N2460, N2463, N2560 and N2562), made `dd bs=4k` 14 times slower, and was still wrong:

- On Linux 6.12 a mapping missed an asynchronous direct write through the file itself (N2601). On 6.1 a private mapping missed every write (N2602).
- A server that could not read its own file could not drop the pages, so a socket's write waited for ever (N2462).
- A file that 0.5.0 had mounted took no lease (X172).

The first two showed only under Debian's kernels, which no test used.

## The rule

While a disk is mounted as a writable file, its sockets refuse writes. Bytes then change only through the file, so the kernel can cache it
like any other. A read-only file's disk never changes, so its pages stay over opens, mappings, and restarts of the node and the server.

| Question | Answer | Why not otherwise |
|---|---|---|
| When does it begin? | The holder tells the node after the mount, and before it starts a server | Nobody can open the file until then, so there is no gap |
| When does it end? | When the mount's folder in `/sys/devices/virtual/bdi` has gone, as a lease did | A file that has lost both its processes still has its pages, and nobody is left to report its end |
| Only while the file is open? | No | That needs no record, and would have spared some programs. But the node knows of no opener between two servers, and a socket that works only now and then is hard to explain |
| A file for a disk with a socket client? | Exit 75 if that client may write, even if it has yet to | It may be a guest that is still booting, whose first write would fail |
| A second writable file? | Refused. A job's `{file}` takes the one that is there | Two mounts have two caches (N2460) |
| `{drive}` beside `{file:data}`? | The first disk gets no file | Otherwise N1613 would be back |
| Stores to a mapping? | A socket's reader has them after their write-back. `commit` has all | A mapping keeps the file open, `commit` refuses a disk in use, and the kernel writes back before it releases the handle |

The node notes a mount in the VM's folder and in the watermark, since either can be lost alone.

## Where the kernel is not enough

I first guessed that the server would never have to touch the cache again. The sources of 6.1 and 6.12 say otherwise: FUSE drops a range's pages before an
asynchronous direct write, and not after it. With nothing done about that, the new test failed on both, at its 5th and its 33rd write.

| Option | Verdict |
|---|---|
| No asynchronous direct I/O (2a07ec87) | It needs no code. But `io_submit` then waits for each request, and queued AIO took two to three times as long |
| The server sends FUSE's notice to drop the range | The kernel makes it wait, unkillably, for a read of that range. A killed server would keep its connection to the node open, and its successor out |
| A child of the server sends the notice | Chosen. It is started when first needed, and never for a guest that uses only `O_DIRECT`. It needs no right to the file (N2462) |

The same child drops the pages of a buffered write or a write-back that has failed. That has to follow the reply, since the writer may hold a page's lock.
A writable file that nobody has open loses its pages when it next connects, since the disk's folder may have been restored meanwhile.

The first version (43c28626) cached every handle. The kernel then takes one write at a time, so QEMU with `cache=none` and threads wrote three times
slower than under either release. Now a first writer with `O_DIRECT` gets an uncached handle, as in 0.5.0, and so do later writers, because a mapping of an uncached handle
empties the cache under a cached write (N1506). Linux 6.1 does not write stores back before an uncached request, so there all handles stay cached, and those writes stay serial.
[A test](testing/mounts.md) later showed that an uncached handle can lose a write (N2872), so every handle is cached again. The column "Every handle cached" below has the present costs.

## What it costs

`bench/file-cache.sh`, in seconds for 256 MiB or 20,000 requests, three runs in turn. It had four cores of a machine whose load was 50 to 100, so only large differences are sure.
The mapped reads include Python's start.

| Load | Uncached direct writers (efef9856) | 0.6.0 | 0.5.0 | Every handle cached | No asynchronous direct I/O, in an earlier round |
|---|---|---|---|---|---|
| `dd bs=4k` | 0.24, 0.25, 0.22 | 2.13, 2.21, 2.86 | 0.22, 0.23, 0.23 | 0.24, 0.20, 0.23 | 0.25, 0.21, 0.23 |
| Reading a private mapping | 0.37, 0.36, 0.33 | 0.43, 0.48, 0.46 | 0.30, 0.32, 0.30 | 0.32, 0.27, 0.33 | 0.33, 0.35, 0.31 |
| The same again, on a read-only file | 0.24, 0.24, 0.24 | 0.48, 0.51, 0.52 | 0.37, 0.43, 0.44 | 0.22, 0.20, 0.24 | 0.25, 0.22, 0.23 |
| Writes of 1 MiB | 0.46, 0.55, 0.46 | 0.33, 0.39, 0.42 | 0.41, 0.55, 0.68 | 0.62, 0.40, 0.48 | 0.51, 0.45, 0.41 |
| The same with `O_DIRECT` | 0.34, 0.40, 0.30 | 0.34, 0.44, 0.40 | 0.34, 0.35, 0.44 | 0.57, 0.32, 0.30 | 0.38, 0.33, 0.28 |
| Direct reads of 4 KiB, 16 at a time through AIO | 0.23, 0.26, 0.23 | 0.22, 0.24, 0.30 | 0.20, 0.23, 0.29 | 0.28, 0.19, 0.20 | 0.84, 0.74, 0.70 |
| Direct writes, likewise | 0.42, 0.65, 0.39 | 0.38, 0.48, 0.45 | 0.39, 0.38, 0.48 | 0.49, 0.39, 0.37 | 1.09, 1.01, 0.88 |
| Direct writes, 16 at a time through threads | 0.51, 0.57, 0.46 | 0.46, 0.46, 0.56 | 0.42, 0.49, 0.54 | 2.07, 1.01, 1.05 | 1.14, 1.17, 1.06 |

`dd bs=4k` is about ten times faster than under 0.6.0, and level with 0.5.0. In the earlier round it was a sixth slower than 0.5.0: 0.21, 0.21, 0.22 against 0.18, 0.20, 0.17.
Buffered writes of 1 MiB take about a third longer than under 0.6.0, as they did in 0.5.0, since the kernel copies them into its cache.
Buffered writes also go one at a time again.

The rule's own costs are these:

- A program can no longer write through the socket beside an idle file. A refused write is the disk's trouble.
- A dead file that is still open keeps a new file out. 0.6.0 mounted the new one, and made the socket's writes wait.
- The kernel copies a buffered write into the cache before the server can refuse it. Readers can see a second writer's bytes until that has failed, and its stores until
  their write-back has. For the same reason, stores are now refused beside any other process's descriptor for writing, and not only one for reading and writing.

Two risks are known from the kernel's source, and have not been seen. If both of a file's processes are killed while the child waits for a read, the child keeps the connection
open, and the file's users hang until it is aborted in `/sys/fs/fuse/connections`. And the drop after a failed write could meet the writer's next buffered write
to that page, while a third party reads it, as in N1506. [The test](testing/mounts.md) showed the first (N2871), and not the second.

## Files that an earlier release has mounted

Their servers go on running after the node's upgrade, and never announce a mount.

| Option | Verdict |
|---|---|
| Keep the leases for them | It keeps all the code that was to go |
| Take a lease for the announcement of a mount | It misses 0.5.0's files. Loading the old leases would also bar a running guest for an onlooker's mapping |
| No process may write while another's file server is the disk's client, and an unannounced server is turned away beside a writer | Chosen |

A server is a client exactly while its file is open, also over a restart of the node, and both releases drop the cache at an open. So every lease can be granted for ever, which takes a handler of
three lines, and X172 closes too. The tests use the real programs of 7247799c and 88dce62a. The other way round, a node of 0.6.0 knows no announcement, so
a new writable file exits 75 until that node has been restarted.

## The rest of an ordinary file

| Bug | Fix |
|---|---|
| N2600 | Root mounts on a symbolic link into `/dev/null`, which nobody can open or create through. `fusermount3` takes only a regular file, so that loses its permissions after the mount, and a write by root shows in its time and is the disk's trouble. A socket's inode cannot be opened either, but could not name the disk. The folder's listing gives the mount point's type, so `find -type f` misses root's file |
| N2608 | Each change moves the time before its reply. The kernel may not cache a writable file's attributes, since it would miss the end of an asynchronous write |
| N2610 | A new server judged the disk by its list of trouble. Leaving out earlier trouble would still have cost a guest its file for its own ENOSPC. The watermark's lapse now decides alone, and covers a crash that leaves no watermark |
| N2611 | A close is handled before the next request is taken, and a read-only handle is never the writer's |
| N2612 | `O_DIRECT` needs whole sectors |
| N2629 | `lseek` asks the node for holes, unless a mapping may have stores. `stat` shows one block, since counting them would need the node and the whole index, and `df` shows an empty file system |

## What it deleted

The package `node/leases` with its recall, numbering and repeated releases; the calls `release` and `resign`; the hook that held up every change of a disk;
the server's turns and its claim after a restart; the process for each drop; and the judging of trouble. `node/mounts` keeps the leases' test of `/sys`.
The change took 1,042 lines out of the product and put 985 in, since the holes, the times and the mount point are new.

## Tests

`test/files` needs only the program, so it runs again inside emulated machines with Debian's 6.1 and 6.12. Their clocks count instructions (`-icount`), so a crowded host
cannot make a time limit pass. Each takes about three minutes of one core. On 7247799c, the tests of N2600, N2608, N2610, N2611, N2612 and N2629 fail on Linux 7.3, and that of N2602 on 6.1.
That of N2601 fails on 6.12, but passed at first: it reopened the file during each write, which under 0.6.0 emptied the cache.
The test of N2462 has not been run on 7247799c in its final form, in which the socket's write would wait for ever.

One test hung for ten minutes before it was landed. It ended a thread to shed that thread's capabilities, which killed the origin that the same thread had started.

The history check's scene is `TestAMountedFileIsItsDisksOnlyWriter`. With a planted bug that lets the sockets write, it reports old data from the cache. To try it on 7247799c, I built that
commit with the check's one added file, and put it in place of the checked program: the scene reported a dozen writes that a socket had taken, which is as many as it lists.
