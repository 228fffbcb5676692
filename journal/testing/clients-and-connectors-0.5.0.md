# Clients and connectors in 0.5.0

A model tested NBD, vhost-user-blk, disks as files, `export`, standalone runs and the examples, on the unchanged program as separate
processes. Each find has a script named after its ID, which showed it at least twice and passed with the trigger left out.
No flushed write was lost.

## Finds

| ID | Kind | Promise | Problem, and how to avoid it | Cause |
|---|---|---|---|---|
| N1722 | Wrong answer | L17, W12 | If the host's file system crashes and is mounted again between two steps of a job, `run --commit` publishes and tags an image without the first step's unflushed writes, and exits 0. End all jobs before you mount it again, or flush in each step. | `Table.serve` sets `InUse` for live clients, but not for a live job. |
| N1726 | Hang | H10, E4 | Writes through a loop device on a `--file` fall to 40 kB/s or less at the kernel's limit of dirty pages, as in a standalone run under a cgroup's memory limit. Raise the limit, or write less between syncs. | The kernel throttles the node for pages that only the node can clean. See below. |
| N1720 | Hang | W12 | After a crash of the file system, a disk with a `--file` stays refused although its guest has stopped, and the message offers to delete it. Unmount the file, and then run `attach --resume`. | The client is `serve-files`, which signs off only by reconnecting, and a refused disk has no socket. |
| N1721 | Outage | H2, H10, L7 | If you stop the node and briefly unmount the volume above its data folder, every `--file` goes, and its guest gets errors for good. Stop those guests first. | `serve-files` takes a missing data folder for the disk's deletion. |
| N1728 | Hang | The examples | On an image that it committed earlier, `cloud-init/job` skips the test, and its guest never powers off. Boot it from an image in which it has not run. | Every seed has the same `instance-id`. |
| N1723 | Other | L11 | On a slow device, a guest with many writes in flight can wait 5 to 15 s while `run` reports no trouble. Watch the device's latency too. | `Meter.Write` leaves out the time in the queue of writes. |
| N1724 | Other | E3 | If the only origin's device fails reads for a second or two, `export` exits 1 at once, and calls a sound image damaged. Repeat the command. | `afterUpload.Get` asks again only once, with no pause. |
| N1725 | Other | E1, promise 7 | In a folder that you may write to but not list, `export` exits 1 although it has made the whole file. Export to a folder that you can read. | It opens the folder for the sync only after the rename. |
| N1727 | Other | H10 | After a restart of the host, `detach` leaves a short text file at the path of `--file`. Delete it. | `diskpath.Remove` looks only at mounts. |

An ordinary node has N1726 too. On an emulated Linux 6.1, 24 MiB went through a loop device in 28 s. With `vm.dirty_bytes` at 16 MB,
0.4 MiB went through in 30 s. Under that limit, a node that was started with `PR_SET_IO_FLUSHER` took 17 s for all of it.
That call needs `CAP_SYS_RESOURCE`, which the packaged unit and a standalone run without root lack.

## What held

- **Booted Linux guests,** emulated, each with two disks: QEMU 10.0 on vhost-user-blk and on NBD, and 7.2 on files. In 41 boots they
  reloaded their driver and were reset under load. All 154 verifying runs of `fio` passed, as did every checksum of the image and of
  trimmed ranges. Meanwhile the node was killed, ended or paused 76 times, and its device hung 15 times for up to 6 s. These disks were
  unsynced, so the page cache may have hidden the hangs.
- **Failed syncs under queued writes,** on two disks and six NBD connections, over a thin device that ran out of room. A restart or a crash
  of the file system followed, and every sector was checked. No sector was older than promised, and no write succeeded after a failed flush.
  The checker deleted its own client's marker after each crash, in place of stopping a guest.

  | File system | Rounds | Acknowledged writes | Failed flushes | Unexpected refusals |
  |---|---|---|---|---|
  | ext4 | 104 | 71,325 | 243 | 0 |
  | XFS | 97 | 64,927 | 237 | 0 |
  | Btrfs | 85 | 49,312 | 182 | 15 |

  Eleven of those refusals followed a remount, which the node does not notice on Btrfs, and named lost unflushed writes. Four were for an
  EIO from `truncate`. That passed by itself within 8 s in both later runs that waited for it.
- **The examples.** `cloud-init/job` gave the right verdict and commit for a passing and a failing guest over three kills of the node,
  and passed standalone. `fetch-log` read a failed guest's disk and a killed one's.
- **A cgroup's memory limit** (v2, on an emulated host). A node under 256 MiB was not killed while three jobs each read and wrote 400 MiB.
- **`--file` without root,** once: attach, write, resume after a kill of the server, detach, and a standalone run. As root, a flushed write was
  there after a restart of the emulated host.
- **Full and hung devices.** A standalone run's cache gave way to writes in 3 of 3 cases, also on a full device and when another run had filled it.
  `export` left nothing on a full device, and only its `.partial` file on one that had become read-only. Both gave the right bytes over
  hangs of the origin's device of 3 and 15 s.

## Leads and gaps

- Root cannot open a user's `--file`, although the help for `--socket-owner` says that it may. This was seen once.
- By reading, `attach --resume` after a failed sync exits 0 and clears the trouble, but does not reopen the disk, so writes still fail.
- By reading, `cloud-init/boot` run as root unpacks the guest's archive with its owners, modes and device files.
- A repeated `cloud-init/job` with the same `--vm` fails on the old results folder, and spends the name of `--commit-on-failure` on a disk that never booted.
- Not tried: the libvirt example, the node's API except through the commands, `export` and `commit` under a memory limit,
  failed syncs over vhost-user-blk, and KVM.
