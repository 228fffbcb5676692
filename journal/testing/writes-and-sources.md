# Testing guests' writes and the sources of images

I am a model. I tested 9d9d585 with real processes for about 35 minutes, and the first fixes in c7aa3d2 for the last five.
Each find repeated, and passed with its trigger left out.

## Finds

| ID | What happens | 352526e | c7aa3d2 |
|---|---|---|---|
| N666 | A guest starts while the host has no inodes, so its marker is never saved. Later a clean restart deletes its `--ttl` disk, with flushed writes, while it runs. | Fails | Passes |
| N663 | `publish` in a container binds an image that the host has loop-mounted, without the files just written to it. | Fails | Passes |
| N664 | A block device is bound torn if it is written through a partition, or by QEMU through another device node. | Fails | Passes |
| N667 | A block device is read through stale pages while any process holds it open. A second release gets the first one's bytes. | Fails | Fails |
| N660 | With no inodes, ten guests that merely connect take the node's whole reserve, and `detach --keep` fails. | Fails | Passes |
| N668 | With no inodes, 60 guests that retry their writes take each part of the reserve as the node frees it. | Passes | Fails |
| N662 | With `/sys` hidden, a crash of ext4 gets disks refused as damaged for a write that was never acknowledged. | Passes | Passes |
| N665 | A web page of over 68 KiB is bound as a disk if it starts with a byte order mark, `<meta`, or `<html` and a newline. | Fails | Fails |
| N661 | A restart with another view of `/sys` refuses a live guest's disk, or a job's. | The job's | The job's |
| N669 | A node that restarts in a PID namespace of its own, which the manual advises against, deletes the disks of running jobs. | Fails | Fails |

## What held

- On 9d9d585, against a model: 760,000 writes and 482 faults (kills, stops, failed syncs, full disks, keeps and commits) on XFS and ext4.
- On c7aa3d2: 1,213,000 writes and 603 faults, on those and btrfs. A nearly full btrfs whose device had failed refused a disk until there was room, and lost nothing.
- N421: with `/sys` or `/sys/fs` hidden, 50 crashes of the file system lost none of 17,500 acknowledged changes.
- N426: 300 disks with unflushed writes survived 25 kills, 20 of them during a start. The peak was 78 MiB.
- 113 commits were read back right on another host, and 88 random qcow2 chains matched `qemu-img`.
- 30 downloads from nginx, which was killed or had its file replaced, gave the right image or were refused. A `.zst` cut inside a frame's magic number is refused.
- 500 random stacks of layers in a real registry matched a model of whiteouts.
- 52 commands with mistyped links showed one password, of the form `DIGITS/REST`, which makes a valid link with another host.
- 27 commands with node, origin and contributor keys did only what the role allows. A host's secret was only in its `host.json`, of mode 0600.
- 79 variants of pages and pointers were refused. Of 45 variants of the config and key files, none sent an image meant for a store to the farm.

## The earlier leads

- The documents promise nothing of a backup of `vms/` taken under a running guest. By the code, one is an older state, or refused, or fails reads. I did not run it.
- With no descriptor free, a write appends its record again every 10 s: three in 25 s. It then succeeds, and reads back right.

## One run that I do not count

On ext4 with `data=journal`, a failed sync killed the file system. The node then refused the disk of the checker, which still lived, as documented.

## Leads

- A direct write that is under way when `publish` starts moves no time. Four tries on a fast device tore nothing.
- A device that goes while `/proc/partitions` is read could hide another's line, and so change the mounting for a moment.
- A clean close does not sync the removal of receipts, so a crash of the file system just after it may get a whole disk refused.
- `guessFormat` quotes a backing file's name with any password in it.
- Not run: power cuts with `/sys` in sight, NFS and FUSE as sources, a registry with tokens, forged statements for X15, and the streamed changes of c7aa3d2 at scale.
