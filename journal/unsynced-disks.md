# Not syncing a disk that ends with its job

A recorded boot flushes about 600 times. On 400 separate machines a median guest waited 0.9 s for writes and flushes, and the
slowest over 2 s. A flush protects against a power loss, which also kills the job, and the node then deletes the disk unread.

## Which disks

| Disk | Synced? |
|---|---|
| From `attach` | Yes: it lasts over a restart of the host |
| `run --keep-on-failure` | Yes: a power loss is a failure, so it would be kept |
| `run --resume` | Yes: it holds writes that were promised to someone else |
| Any other of `run`, or `until_exit` | No, until `detach --keep`. That syncs it first, and only then changes the record, so no record vouches for unsynced data |

## Never serving it stale

Such an overlay may be in any state after a power loss, and an older, whole state passes every checksum.

| Option | Verdict |
|---|---|
| Trust that the sweep deletes it | The disk is served until then, and for ever if the job's death is in doubt |
| A "closed cleanly" flag | Cannot tell a killed node from a power loss, and acknowledged writes must survive the first |
| Compare the job's boot ID with the kernel's | Chosen. It is already in the record. Any mismatch refuses the disk, and a host that cannot read the ID syncs from the start |

The record has version 2, so that an older release refuses it too. It is itself still written durably: a torn one would be a
refused disk that nothing clears and that holds up a drain.

The boot ID does not cover a data file system that loses its device and is mounted again while the host and the job live on. The
guest then reconnected to a disk without its flushed writes. So the record also has the file system's *mounting*.

| Option | Verdict |
|---|---|
| The mount's ID | Differs in each mount namespace, so every restart under systemd would refuse the disks |
| The log's length, kept in `/run` | A write for each flush, and nothing to go by in a new container |
| A lock that the job holds | Only `run` could take it, and not the API's callers |
| The inode number of `/sys/fs/TYPE/DEVICE` | Chosen. ext4, XFS and F2FS make that folder when they are mounted. On other file systems, but tmpfs, the disk is synced |

Only ext4 was tried.

## What it gains

`bench/jobs.sh` with the recorded rc1 boots on one warm host and ext4; a boot thinks for about 3.3 s. Each figure is the time of
the slowest whole job in seconds, as median and range. The durable column is the same build with `--keep-on-failure`.

| Machine | Work | Durable | Unsynced |
|---|---|---|---|
| Idle, 32 cores, a fast disk; 3 runs | 2 jobs | 4.76 (4.76–4.83) | 4.67 (4.65–4.75) |
| | 16 jobs | 6.40 (6.34–6.52) | 6.14 (6.01–6.15) |
| Four cores of a busy one, whose disk others use; 6 runs | 2 jobs | 4.74 (4.65–4.82) | 4.31 (4.26–4.41) |
| | 5,000 flushed writes of 4 KiB | 2.00 (1.89–3.38) | 0.38 (0.36–0.41) |

The idle rows prove little. The durable jobs always went second there, and efbb8a3, which syncs both kinds, showed a like gap:
4.89 and 4.73 s for 2 jobs, and 6.21 and 6.40 s for 16. The script now takes turns, as it did for the busy rows. The gain is the
device's share of 600 flushes, so it is lost in the noise on a quiet, fast disk, and was 9% of a job on the shared one.
