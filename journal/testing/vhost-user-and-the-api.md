# Vhost-user-blk and the node's API, before 0.6.0

A model tested these on the real programs, with the last fixes of jobs, files and the libvirt hook.

## Finds

| ID | Kind | What happened |
|---|---|---|
| N2320 | Lost data | `detach` with a null `id` deleted another job's disk |
| N2321 | Refusal | A further disk in the config file kept a saved domain from being restored |

## What held

- About 2.2 million vhost-user-blk requests on three disks matched a model of each sector. They ran through 158 kills and stops of the
  node, an upgrade from 0.5.0, a full host, an overlay limit, 8 failures of the device and 23 shutdowns of ext4 or XFS.
- A Linux guest passed a file between ext4 and a blank disk through 75 kills and stops, under QEMU 7.2 and 10. One of the three jobs
  began on 0.5.0. The other two used `run --commit`, and their exports passed `e2fsck`.
- About 50 other calls of the API, most of them malformed, got the documented answers.
- A user who is not root ran jobs with two disks, standalone runs, commits and an export.
- Two jobs each copied 128 MiB between files, with the node in a cgroup of 256 MiB on an emulated host.
- The example `cloud-init` reported a failing test across a kill of the node, and `fetch-log` printed its log.
- Stores to a mapping outlasted an exit and a kill while the node was dead (N2250). A command in `sigtimedwait` got each signal once (N2261).
- Contained jobs passed over a short outage, and exited 75 after a long one (N2262). Resumes kept the longer time to live (N2164).

## Leads

- N2251, N2253, N2254, N2260, N2263, N2160, N2162 and N2166 were tried only with their own scripts.
- `--file` was not tried without root, since only root could open `/dev/fuse`. The example `libvirt` was not run.
- `export` to a full file system exits 1, although a repeat may work. It leaves no file.
- A contained job that exits 75 for want of its node counts as failed, so `--commit-on-failure` spends its name.
