# Testing snapshots and shared files

The aim was to get memory onto the wrong disk, or wrong bytes into memory. The guests were the Linux of `test/linuxguest/build-resumable` and a
boot sector, under emulation. The first runs followed `docs/snapshots.md` alone, with QEMU 7.2 and 10. Most of the others used 7.2.

## What broke

All of these are fixed, and have tests.

| ID | What happened | Cause and fix |
|---|---|---|
| N3600 | A snapshot resumed on another range of its disk, through a drive's `offset` | Only a drive's top layer was looked at. An offset, or a layer such as qcow2 below `raw`, is now refused |
| N3601 | With `max-ram-below-4g`, a clone ran with its pages at other addresses | The size was compared, and the layout was not. The description now has `low_memory` |
| N3602 | A clone ran on a drive with another `logical_block_size` | It is now compared |
| N3603 | `snapshot` silently replaced an image's own part named `state` or `memory` | It is refused before the boot. Those names and `disk.img` also counted as equal in the image and its snapshot, and are now hashed |
| N3604 | `--ready` wrote to a further disk, and the snapshot was published without that write | QEMU counts only its own writes. The node now says which disk was written, which replaces two checks |
| N3605 | A guest that was paused just after `--ready` was published, in 12 of 12 tries, and its clones hung | The status was asked before the second survey, which hashes files. It is now read from the saved stream, and none of 12 was published |
| N3606 | A script's store in a mapping of `{file}` passed the check for writes. QEMU then could not open the file, and the job hung | The node had not yet seen the store. The file is now synced first |
| N3607 | A QEMU with one private backend and one shared one changed the pages of every guest | `mapsPrivately` missed the second if it was JSON or came through a link. Any shared or JSON file backend now makes the handle uncached |
| N3608 | While the only job of an image was stopped over a restart of the node, every new job failed after 15 s | It waited for the stopped holder's mount. After 2 s it now takes the next mount point. Mounting on top would have left the first job's path dead once the second had ended |

The manual did not say that `attach` and the libvirt hook boot a snapshot's disk, that a clone's commit has no parts, or that a clone keeps the
snapshot's `-uuid` and `-smbios`.

## What held

- Linux was saved while it wrote with `fsync`, through NBD and through `{file}` with `cache.no-flush`. Its clones had the right sums of 68 MB,
  and `e2fsck` passed their commits.
- The node was killed at three moments of a save. Two gave exit code 75 and no image, and the third a whole snapshot. A killed QEMU gave none.
- The first of four Linux clones was killed with its whole cgroup. The node then lost its cache, and was killed 12 times. The other three had the right sums.
- Processes that compared random pages got no signal and no wrong byte through kills of the node beside `attach --fresh`, `detach` and other jobs,
  through `rm` and `gc`, and with a damaged cache or a lost one and no origin. Two of their images had a part of the same name.
- These were refused, or booted: a written disk under `--resume`, a script's write or discard, a written further disk, another file of the same name,
  `{vhost-user}`, exported parts that were published again or mixed, and a snapshot as a further disk.
- These resumed: `--fresh`, `--size`, `--read-only`, a snapshot of a snapshot, another user, and QEMU 7.2's snapshots of up to 5 GiB under QEMU 10.
  While a tag moved to and fro, each of 15 jobs had the parts of its own disk.
- A real libvirtd started a snapshot's disk, and left no mount. A killed `run` leaves one, which the next job clears.

## A second reading

This looked for other content that a clone's devices could have, for ways into the shared pages, and for gaps in the fixes above. Each fault
was first shown on the build before its fix, with QEMU 7.2. All are fixed, and have tests.

| ID | What happened | Cause and fix |
|---|---|---|
| N3730 | A clone ran beside a read-only qcow2 whose data file had changed | Only the drive's own file was hashed. It must now be raw, or a qcow2 with no data file. Hashing the data file lost, since a command can name another than the header does |
| N3731 | A clone ran with another `-fw_cfg`, which is not in the stream | Names and contents are now compared. They come from the command, so `-readconfig` is refused |
| N3732 | A clone ran with another 9p `mount_tag` | It is now compared |
| N3734 | With its memory's part also as a writable drive, through a link or `drive_add`, QEMU's write failed and still changed every guest's page | The write now fails before the copy. [The journal of shared files](../shared-files.md) says how. `mapsPrivately` also missed a shared backend whose `qom-type` was not its first option |
| N3735 | With a node of 0.6.0, N3604 was back: a snapshot was published without a write to its further disk | That node's answer lacks `written`, which counted as false. Such a snapshot is now refused. One without further disks still works |

The other fixes were read, and no gap was found. These held:

- A VMDK was no way in, since QEMU refuses to migrate one. It is now refused before the boot. So were read-only drives over NBD, by socket or TCP, and `fat:`.
- After the file of `-bios` or of a read-only flash drive was overwritten, a clone still had the saved bytes at its reset vector.
- A writable drive on another part than the memory changed nothing, even through a link.
- Linux was saved while it wrote with `fsync`, after its node had been stopped once and killed once. The snapshot went through `backup` to a folder,
  the store was replaced by the copy, and an empty host resumed it by its tag. The clone had its shell's variable and the right sums, and `e2fsck` passed its commit.
- A boot sector's snapshots resumed on another host after a stop or a kill of the node during `--ready`, and after a save that began while the node was down.

A mounted 9p share was not tried with a guest. The manual follows QEMU's own message, that migration is disabled while one is mounted.

## What is left

- SIGBUS needs a restart of the node while a folder has no holder. No `run` with its disk met that, since its guest ends with it. Two cases did, and the
  manual states both: an `attach` whose `hold-share` had been killed, and a job after `detach --force`.
- A QEMU with a part as private memory can change the cached pages if its monitor adds the same file with `share=on` (N3733). That takes a deliberate
  act of the folder's own user, so the promises state it, and `disks/private-memory-spares-other-guests` shows it.
- A read-only drive's file that changes while a clone runs is not noticed, as it is not under a guest that has booted.
- KVM and a real systemd were not tried.
