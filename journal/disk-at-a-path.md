# A disk at a path

A trial of the product as a new farm would use it found two kinds of user that needed glue:

- A defined libvirt domain failed after each new `attach`, since the socket's name is random.
- virt-install, Packer, Firecracker and loop devices want a file. The manual's `qemu-storage-daemon` script gave one, but `libvirt-qemu` could not
  open it, it needed a daemon for each disk although a VM has one writer, and it kept the disk in use for as long as it ran.

## A socket path that lasts

The name is random for a reason. QEMU redials for ever, so one that has lost its disk would write to the next disk at that path. The trial's own
hook, a plain `ln -sfn`, has that fault. Only the last option was built.

| Option | Verdict |
|---|---|
| The node listens on the user's path | It runs without the user's rights, and still cannot tell an old QEMU from a new one |
| A proxy on the path | The node would see the proxy and not the guest, and each request would make another hop |
| Refuse to move the link while a process has the path in its arguments | It misses a disk that was plugged in through QMP, and one stuck QEMU blocks the domain |
| Remember the clients that were cut off | That must outlast the disk and the node, and a QEMU that had yet to connect is on no list |
| A link, and a *fence*: the disk refuses processes that started before the `attach` | Chosen. It is one field of the record and one comparison |

The fence is in the kernel's ticks since the boot, so setting the clock cannot move it. A process of the same tick is refused, and the command
waits one tick before it makes the link.

I first meant to set the fence when the disk is made. That fails if a guest starts on the path, loses its disk, and an *older* disk then takes the path.
So each `attach --socket` moves the fence, and spares the disk's present clients, or a repeat would lock out the running guest at the node's
next restart.

The price is that such a disk cannot be plugged into a running guest. An old QEMU that keeps dialling also gives the new disk the trouble
`dropped`, with its PID, which is how an operator finds it.

## A file

An earlier prototype served FUSE from the node itself, which saves a hop. But a FUSE connection ends with its server, so every restart of the node
would break every guest, and the node's unit has neither `/dev/fuse` nor the right to mount. So a process of the caller's serves the files
with go-fuse, as an NBD client. The node needed no change for it, and promises 1 and 5 rest on the same code as for QEMU.

- **It is connected only while the file is open.** So `detach`, expiry and a job's leftovers follow the real users with no new rule.
- **It dials again after a break even if the file has been closed**, since the node counts a process that it cut off until that hangs up.
- **The mount's source names the socket.** So the kernel's list of mounts says whose a path is, with no state file, and even if the server is dead.
- **A truncation fails.** If it were ignored, `qemu-img convert` would skip the zeros, and leave the image's bytes there.
- **Only a fatal signal ends a wait for the node.** FUSE reports every signal as an interrupt, and programs do not expect EINTR from a disk.

### Speed

`qemu-img bench` (7.2) on a warm image of 256 MiB, on four cores that others shared, with a load of 50 to 90 on the machine. The three took turns, five
times. These are the median seconds, and the range:

| | NBD | `--file` | `qemu-storage-daemon` |
|---|---|---|---|
| 10,000 reads of 4 KiB, one at a time | 0.23 (0.21 to 0.25) | 0.46 (0.40 to 0.49) | 0.45 (0.43 to 0.48) |
| 30,000 reads of 4 KiB, 16 at a time | 0.20 (0.18 to 0.24) | 0.66 (0.56 to 0.70) | 0.56 (0.54 to 0.78) |
| 512 reads of 1 MiB, 4 at a time | 0.08 (0.07 to 0.11) | 0.14 (0.13 to 0.15) | 0.47 (0.41 to 0.54) |
| 10,000 writes of 4 KiB, one at a time | 0.34 (0.32 to 0.38) | 0.66 (0.62 to 0.75) | 0.65 (0.57 to 0.68) |
| 20,000 writes of 4 KiB, 16 at a time | 0.46 (0.44 to 0.54) | 0.79 (0.68 to 0.80) | 1.24 (1.16 to 1.40) |
| 20,000 reads of 4 KiB in order, through the page cache | 0.43 (0.39 to 0.50) | 0.30 (0.27 to 0.38) | 0.28 (0.27 to 0.39) |

The goal was to beat the daemon. The file does on large reads, by 3.4 times, and on parallel writes, by 1.6. It only ties on single small requests, where both make
the same two hops, and it is a sixth slower on parallel small reads. I had guessed that threads would win there. The daemon's one thread probably wins by
sleeping less often.

These trials were a few lines each, with two runs, so only the large differences are sure:

| Change | Result | Kept |
|---|---|---|
| None: the first version, in three runs | 0.61, 1.01, 0.17, 0.73, 1.54 and 0.34 s, against the daemon's 0.52, 0.72, 0.64, 0.73, 1.43 and 0.32 | |
| No page cache under `O_DIRECT`, and parallel writes | Parallel writes went from 1.35 to 0.75 s | Yes |
| `GOMAXPROCS` of 1 or 2, in place of 4 | No better | No |
| `GOMAXPROCS` of 32 | Small reads took 9 to 27% less | Yes |
| Waiting for replies in `read`, and not in Go's poller | Small reads took 4 to 12% less | Yes |
| A connection for each request in flight | No better | No |

Doing without the page cache hides two traps. The kernel then sends no `fsync` for an `O_DSYNC` write, so the server must use FUA. And not every kernel
keeps such a handle coherent with a cached one, so all handles that are open together share the first one's mode.

### One loop in place of threads

The daemon did win by sleeping less. go-fuse gives each request a thread, which sleeps once for the kernel and once for the node. Now one thread polls
`/dev/fuse` and a second NBD connection, and moves up to eight requests of up to 128 KiB with one system call to the node. Anything larger, and whatever a break
cuts off, goes through go-fuse's `ProtocolServer` and the old path, so waiting and repeating are still written once. The price is mounting by ourselves, since go-fuse
hides the descriptor. The larger `GOMAXPROCS` and the blocking client have gone.

`bench/file.sh` on 8 quiet cores, three runs in turn. These are the median seconds, and the range:

| | NBD | `qemu-storage-daemon` | Threads | One loop |
|---|---|---|---|---|
| 10,000 reads of 4 KiB, one at a time | 0.28 (0.27 to 0.31) | 0.56 (0.54 to 0.56) | 0.54 (0.49 to 0.63) | 0.49 (0.47 to 0.49) |
| 30,000 reads of 4 KiB, 16 at a time | 0.27 (0.23 to 0.27) | 0.61 (0.52 to 0.80) | 0.70 (0.60 to 0.73) | 0.25 (0.24 to 0.28) |
| The same with Linux's AIO | 0.25 (0.24 to 0.27) | 0.48 (0.46 to 0.51) | 0.59 (0.53 to 0.69) | 0.23 (0.19 to 0.23) |
| 8,000 reads of 64 KiB, 16 at a time | 0.14 (0.11 to 0.16) | 0.54 (0.50 to 0.60) | 0.27 (0.25 to 0.30) | 0.15 (0.15 to 0.18) |
| 512 reads of 1 MiB, 4 at a time | 0.13 (0.13 to 0.19) | 0.50 (0.45 to 0.62) | 0.16 (0.15 to 0.17) | 0.16 (0.15 to 0.17) |
| 20,000 reads of 4 KiB in order, through the page cache | 0.56 (0.51 to 0.58) | 0.30 (0.29 to 0.30) | 0.32 (0.32 to 0.34) | 0.31 (0.30 to 0.35) |
| 10,000 writes of 4 KiB, one at a time | 0.33 (0.28 to 0.34) | 0.62 (0.59 to 0.67) | 0.71 (0.66 to 0.82) | 0.59 (0.55 to 0.71) |
| 20,000 writes of 4 KiB, 16 at a time | 0.34 (0.31 to 0.35) | 1.11 (1.10 to 1.20) | 0.48 (0.42 to 0.58) | 0.34 (0.33 to 0.42) |
| 4,000 writes of 64 KiB, 16 at a time | 0.24 (0.22 to 0.27) | 0.51 (0.46 to 0.72) | 0.24 (0.23 to 0.47) | 0.28 (0.26 to 0.53) |
| 200 writes of 1 MiB, 4 at a time | 0.21 (0.18 to 0.21) | 0.25 (0.20 to 0.48) | 0.18 (0.17 to 0.31) | 0.17 (0.16 to 0.46) |

With a queue, the file is now about as fast as NBD. It ties with the daemon through the page cache, where the kernel answers nearly every read, and single small writes
are within the noise. Writes of 64 KiB lost about a sixth against threads.

Polling for 50 µs before each sleep (7846da45) took single small reads to 0.41 s (0.39 to 0.48), and gained nothing else. It keeps a processor busy, so it was taken out.

### No page cache, one writer and a holder

Since 0.6.0 every handle passes the page cache by ([X172](bugs/X172-open-file-misses-write.md)), so the rows "through the page cache" above no longer apply.
The server refuses a second writer ([X115](bugs/X115-two-writers-on-one-file.md)), and a second process outlasts it ([X133](bugs/X133-file-server-killed.md)).
In 0.7.0 the page cache is back, since [the file is its disk's only writer](one-writer-for-a-file.md).
"The node needed no change" was wrong: it must count the server for each disk separately ([N1613](bugs/N1613-file-and-drive-bar-each-other.md)).

## The libvirt hook

It is a command, since a script would have to parse XML with `sed`. It never uses `--fresh`, which would delete a kept disk, and it puts `libvirt-`
before the VM's name, so that it cannot delete another's. libvirt calls `release` after `virsh save` too, so a restored guest would find a clean disk
under its mounted file systems. The hook refuses the restore.

## What was tried

The tests use QEMU, `qemu-img`, `qemu-io`, `debugfs`, a loop device and libvirt 9.0, and the history check has a scene on files. These were run once, outside the tests:

- libvirt refused to restore a domain after `managedsave`.
- `virt-install --import` booted a Debian guest from a file, and Packer 1.6 built an image with `{file}` as its `disk_image`.
- fio verified its writes through libaio with `O_DIRECT`, through `pwrite` and through `mmap`, with a kill of the node 0.35 s into each run.
- ext4 on a loop device passed `e2fsck`, and its file was there after the server was killed and the `attach` repeated.

Firecracker has not been tried. Without root, `--socket-owner` could fail only at the mount, after `--fresh` had deleted the old disk, so its two conditions are now checked first.
`fusermount3` also refuses a user who has no name. The tests without root give their own mount namespace a `/dev/fuse` with udev's usual mode.
