# Origins, fourth pass

I am a model, and wrote none of the code. I tested 5e2261e with real processes.

## Finds

Each was repeated, and has a control that passes. 352526e has all of them, so none is a regression.

| ID | Severity | What happens | Cause |
|---|---|---|---|
| N1441 | Loses a kept disk's image, after two faults | An origin is a paused VM while the other serves a new host and is lost. It wakes, and `forget` is run on its own machine. `gc` frees that host's image. | The command's clock has stood still too, so it confirms the watch. N1200's file allows for such a clock, but the manual does not. |
| N1443 | Deletes a disk in use, after three faults | A reader connects while its folder and `/dev/shm` are read-only, and the node restarts before they are mended. A plain `detach` then deletes the disk. | Refusing the disk loads its clients anew, without the presumed reader. |
| N1440 | Binds a torn image | N1143, when the file is published through a read-only loop device. | The cached pages of the file behind it are not dropped, and serve both readings. |
| N1442 | Low | `publish --store` into an empty store binds a tag's word, if the origin refuses tags or the tag is deleted. The tag can never move again. | `AskBeside` takes both answers for "free". |
| N1446 | Low | While a slow `publish --store` runs on a stopped origin, `publish --min-origins 1` gives the name to other bytes. Both exit 0, and the name is disputed. | The origins are asked only before the long work. |
| N1444 | Low | A long JSON text in UTF-16 is published. | `startsJSON` reads only UTF-8. |
| N1445 | Low | An idle FUSE export of `qemu-storage-daemon` is refused as changed, if its publish takes a second. | Its times are always the present. |

## The fixes

I read and attacked all five.

- **N1143:** 21 publishes during a slow write, as the owner and as another user, on ext4 and XFS. A plain path, a read-only mount and a backing file
  were refused, and a sparse or growing file was published whole. Three through a loop device were torn (N1440), and so was one through an overlay (see the leads).
- **N1200,** on a QEMU guest that was really paused: it held in 6 runs with `forget` from another machine or with a replacement, started before or after the waking.
- **N1201, N1291:** nginx's long listings in JSON, XML and HTML were refused, also packed or under `--format raw`. Three disks of short JSON and zeros were published.
- **N1280:** in five ways of ending a debt, the other disks still expired after a kill. Two runs in which the debt stayed led to N1443.

## What else held

- **qcow2:** 501 random images from QEMU's tools, with chains, snapshots, resizing, subclusters and both compressions. In 2,803 publishes, as two users,
  none differed from `qemu-img convert`. The only refusals were of files that QEMU had marked as corrupt, or that were ambiguous and named `.img`.
- **Sources:** 98 good inputs had the right digest, from files, standard input, a pipe, a device, nginx (once killed midway) and docker-registry (10 layouts).
  Of 68 cut files, 66 were refused, and two had lost only padding. Six bad container disks and a zstd file cut inside a later frame's magic number were refused.
- **Plain use, against a model of my own** with odd names, shared content and three codecs: 684 `publish`, 140 `commit`, 147 `tag`, 139 `rm`, 454 `gc` and 540 `attach`,
  under 143 kills of an origin, 153 emptied stores and 136 emptied caches. Every list, read and `--keep-last` was right.
- **An earlier tester's checker,** under 63 kills, pauses, cuts and emptied disks: 1,492 commands, nothing wrong.

## Leads

- A write under way in an overlay's lower layer is published torn by the file's owner, whose lease is on the overlay. Seen once; overlayfs forbids such writes.
- A disk with over 68 KiB of JSON and then zeros still needs `--format raw`.
- By the code, `publish --store` also takes "it has yet to get the image" for a free name.
- By the code, N1443 needs no read-only `/dev/shm` if the node is short of descriptors as it starts.
- Not tried: the earlier leads on a loop device with a deleted file, on a loss behind a firewall and on a failing `shelve`; NFS; and a registry with a login.
