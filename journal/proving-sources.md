# One rule for when bytes may get a name

## The problem

A name can never be given to other bytes, and `publish` still spent names on mixtures and on half-written files. Two scripts showed it at bd3661c:

- A file on sshfs was overwritten on its server. `fstat` answered from a cache of attributes, and a lease speaks only of this machine.
- A program had written half of a file and was waiting. The kernel refused a lease, which means that there is a writer, and `publish` only read the file more often.

Both had one cause. The code asked "is there a known reason for doubt?", and each earlier bug (N54, N55, N56, N373, N453, N664, N1143, N1440) had added a
reason: tmpfs, overlayfs, a change in the last ten minutes. Whatever was not on that list was trusted.

## The rule

`proof.go` asks the opposite question. Bytes get a name if a checksum pins them, if the kernel guarantees that nobody wrote them, or if a second reading past
every cache agrees and no writer is known. Opening a source chooses the proof, and `input.prove` is the one step between the reading and the name.

**The kernel's guarantee** is a read lease at the start, and the same time of change at the end. The lease shows that no descriptor or mapping can write.
So any later write comes from a new opener, and on ext4, XFS, Btrfs and F2FS that moves the time, even through a mapping. `publish` first waits out the
clock's tick, at most 20 ms, in which a write would get the same time. Every other file system is read twice.

**The two readings.** The published reading comes first, and notes a hash of each 64 KiB. The second checks all of them, and that every hole is still zeros.
If both agree, the file held all those bytes at the moment between them. The old code read three times: before, for publishing, and after. The first reading may use a local
page cache, since a stale page can only cause a refusal. The second opens the file again and uses `O_DIRECT`, unless the file is local and leased.

**A checksum** used to be computed by a reading of its own, so it pinned the file at some moment and not the published bytes. Without the kernel's guarantee it is now
computed by the second reading, which is tied to the first. That makes it safe to let a checksum outweigh a known writer.
The two now [run at the same time](reading-the-change.md#whole-readings).

## Weighed and dropped

None of these was built.

- **Holding the lease throughout.** It would cover tmpfs and ZFS in one reading. But a writer's `open` then waits, for 45 s if `publish` is paused, and `truncate` fails.
  QEMU opens a file before it looks at its locks, so its attempt would end the publish, where today only QEMU fails.
- **Hashing first, and publishing second.** The published reading skips holes, so a download that was filling them would pass, and no piece could leave before a whole reading.

## Wrong guesses

- That `/proc` shows no writer that a lease misses. It shows those of devices, of a writable loop device's file and of a layer under overlayfs, and is now searched where there is no lease.
- That a refused lease always means a writer. By the kernel's source, NFS 4 and SMB refuse one whenever the server has granted no delegation; neither could be mounted here to try it.
  A writable loop device is itself a writer of its file. A forked child holds a file until its `exec`, so a writer gets 2 s to go.
- That two readings are enough for a slow writer on a server. Those of a small file take a tenth of a second, and fit between two writes. A file that may have an unseen writer must now be
  still for 2 s before the second reading. A large file's first reading covers that.
- That the pages of a loop device's file must always be dropped. That took 3.5 to 6.3 s, against 2.9 to 3.8 s at bd3661c. They are now kept if the file is local and leased.

## Cost

Seconds to publish 2 GiB of ext4 with 618 MB of data into an empty store on tmpfs, on four cores of a very busy machine. The builds ran alternately, three times each.

| Source | bd3661c | With the rule | Readings, before and after |
|---|---|---|---|
| A local file | 1.0, 1.0, 1.0 | 1.1, 0.9, 1.1 | 1, 1 |
| The same, with `--sha256` | 2.1, 2.0, 2.1 | 2.2, 2.2, 2.1 | 2, 2 |
| On tmpfs | 1.3, 1.4, 1.2 | 1.1, 1.0, 1.1 | 3, 2 |
| Another user's fresh file | 2.5, 1.4, 1.4 | 1.5, 1.5, 1.4 | 3, 2; an old one had only 1 |
| A read-only loop device | 4.3, 4.4, 4.3 | 2.6, 2.6, 2.5 | 3, 2 |
| On sshfs | 3.2, 3.3, 2.7 | 6.2, 5.9, 5.7 | 1, 2 |
| A pipe, with `--sha256` | 2.6, 2.2, 2.1 | 2.6, 2.3, 2.2 | 1, 1 |

This machine's disk is virtual and probably cached by its host. On a real one, the second reading of another user's file goes at the disk's speed.

## What no rule can see

A writer that stays idle for the whole publish, takes no lock, and is on another machine, or is hidden from a publisher to whom the kernel also refuses a lease. The image is then the file as it stood
all that time, and only a checksum can tell that it was unfinished. [X118](bugs/X118-idle-writer-out-of-sight.md) has what is looked for.
