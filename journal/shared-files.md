# An image's parts as files that a host's guests share

## The problem

A guest resumes from saved memory by mapping a file privately. For 32 guests to share the pages that they only read, they must map one
inode. A `--file` belongs to one VM, its two processes stay in the cgroup of the command that started them, and its requests fail after ten
minutes. In a mapping a failure is SIGBUS. So the shared mount needed an owner that outlasts both the jobs and the node.

## Who owns the mount

| Design | Why not |
|---|---|
| The first job starts a holder and a server, as for `--file` | A runner kills that job's cgroup, and every other guest gets SIGBUS. Only root can leave a cgroup, and it should not |
| The node starts them | The packaged node has no right to mount, no `/dev/fuse` and a mount namespace of its own, and systemd kills its children at each restart |
| A further daemon, with a unit of its own | It needs root and its own upgrades. A node that was started by hand, or `--standalone`, would have no parts |
| Every job runs a server on the same device | A job that is frozen or short of processor time holds up the reads of others. Each read would pass through the socket of whichever VM took it |
| **The job mounts, the node serves, and every user keeps the descriptor** | Chosen |

Only the last was built. A FUSE mount lives for as long as any process has its device open, and whoever has the descriptor can serve it
with no privilege. So the mount needs no owner. A command mounts it and passes the descriptor to the node. The node passes it to each later
job, and any job passes it back after a restart. While the node is away, the requests wait in the kernel, with no timer to get wrong.

Serving in the node also saves the hop through NBD, and shows which thread has faulted. `disk-at-a-path` kept FUSE out of the node because a file had
to outlast it. Here the holders see to that.

Whoever has the descriptor can answer reads, so it goes only to the local user who mounted. Two users therefore have two copies.

An `attach` has no process that lives as long as its guest. It leaves one, but systemd kills whatever an `ExecStartPre` leaves. The guest would
then run well until the next upgrade of the node killed it. So the node also puts such a mount in systemd's store. That was tested against a
stand-in for the store, and not against systemd.

## Requests that a killed node had taken

The kernel never sends a request twice, unless a server asks for that, which needs Linux 6.9. That is why a killed `serve-files` ends a `--file`
on Debian 12. A shared file has only reads, which are 80 bytes and can be repeated. So the node reads each request straight into a slot of shared
memory, which the holders keep too. The kernel's own copy is the record, so there is no moment at which a request is taken and not noted.

The kernel fails a request if it must bring in a page of a server that has just been killed. The node touches the slot and each page of a reply
first. A page could still be swapped out or migrated between the touch and the call, in the microsecond of a kill.

Six jobs compared 98,100 random pages with a local file, and emptied the cache as they went, while the node was killed 236 times in a minute.
Four of them had turned reading ahead off, so that the kernel would not hide one failure by asking again. None got a signal or a wrong byte.

## QEMU 7.2 opens its memory for writing

It never writes, but FUSE is not told of a mapping, and one shared mapping with a store would change the page under every guest.

| Answer to `O_RDWR` | Result |
|---|---|
| Refuse | No resume before QEMU 8.2 |
| Cached | `share=on`, typed by mistake, corrupts all guests |
| Uncached | The kernel refuses shared mappings, but empties the cache at each private one. The study of snapshots measured 18 MB still mapped, of 139 |
| **Cached only if the opener's command line has the file as private memory, and otherwise uncached** | Chosen |

That guards against mistakes, and not against the mount's own user. A folder for every user refuses all such opens.

A cached handle also let `write` through. The kernel copies the bytes into the page, and only then asks the server, so the write failed and
every guest had its bytes anyway (N3734). QEMU did that when its memory's part was also a writable drive, through a link or its monitor.

| Answer | Result |
|---|---|
| Follow the command line's links | The node may not see those paths, must never touch the mount, and would miss the monitor |
| Drop the page when the write arrives | Guests would read the wrong bytes until then |
| Set the set-user-ID bit, which a write must first clear | The kernel skips that for root |
| **Claim a `security.capability`, which a write must first remove** | Chosen. The removal is refused, so the write fails before the copy |

Only the last was built. Its cost is that the kernel now passes each `getxattr` on, so `ls -l` waits while the node is down.

## Profiles

The node sees no read of a cached page. A later guest's profile would have its disk's reads and almost none of its memory's, and such profiles
would soon outvote the whole ones. So only the first VM of a mount hands one in, and it records all reads of the mount until it has booted.

Three things took an image to end with its disk. Reading ahead stopped there. The test for a copy counted only the disk's pieces, so above a disk
of zeros any ascending reads were a copy. And above such a disk the planner took the root page for a leaf, so nothing was inherited (N3460).

An attach must list the parts, and only the root page has them. Fetching that at each attach would have put a round trip before every boot, and
a wait before each attach in an outage. So an origin's answer says whether there are parts, and only then does the node fetch the page.

## What it costs

[The performance page](../docs/performance.md#one-guests-disk) has the cost of page faults.

A real Linux guest of 256 MiB was resumed under emulation, on four cores of a busy machine, and timed until its shell answered. The kernel reads
128 KiB around each fault, and a smaller window was expected to save time and bytes. It saved no time, so the kernel's own stays.

| Window | Reads | Pieces fetched, s (6 runs) | Pieces on the host, s (6 runs) | MB that a host fetched in a replayed storm (1 run) |
|---|---|---|---|---|
| 128 KiB | 200 | 0.26 to 0.31 | 0.22 to 0.25 | 37.6 |
| 64 KiB | 270 | 0.25 to 0.28 | 0.21 to 0.24 | |
| 32 KiB | 400 | 0.27 to 0.28 | 0.22 to 0.24 | 34.5 |
| 16 KiB | 550 | 0.27 to 0.29 | 0.22 to 0.24 | 33.6 |

A guest that found its pages cached took 0.18 to 0.21 s, so faults cost a host's first guest about 40 ms. The node spent 10 ms of that.

## Not built

- **Keeping the pages after the last job.** It would save a lone job those 40 ms, but the node cannot unmount, so each idle host would be left with a
  dead mount. An attached VM keeps them.
- **Pushing the plan's pages into the page cache** while the hypervisor starts. A plan has pieces, and not their offsets.
