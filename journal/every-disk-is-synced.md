# Every disk is synced

From 0.5.0, [the disk of a plain job](unsynced-disks.md) answered flushes without syncing. The argument was that a power loss also
ends the job. But a file system can crash under a job that lives on, and that job then lost its disk although it had flushed (X7).
Promise 5 needed an exception, and a node that could not see `/sys` refused such disks (N661). A standalone run skipped its syncs too,
with no check at all.

## Options

| Option | Verdict |
|---|---|
| Keep the unsynced kind, and state the exception | A guest is told that a flush is done when it is not |
| Make it a flag | Keeps all of the mechanism, for a choice that belongs to the hypervisor |
| Sync every disk | Chosen |

That deleted the overlay's `unsynced` state with its branches in writing, flushing, recovery and closing, the file system whose syncs did
nothing, the rule that chose the kind of a new disk, the note of the mounting in each new job's record, and the writing of record version 2.

## Disks that 0.5.0 and 0.6.0 left unsynced

Their marks claim records that may be only in the page cache, and an older, whole state of such an overlay passes every checksum.

| Option | Verdict |
|---|---|
| Ignore the record's `unsynced` | After a power loss, a disk that lacks writes would pass for whole |
| Refuse them all | Ends every plain job at the upgrade |
| Sync them as the node starts | Every job's whole log is checked and rewritten at once, while the guests wait, for disks that are about to be deleted |
| Leave the mark in the record until the job ends | Chosen |

So such a job goes on, and its new flushes are real. Its disk is refused under another boot or mounting, exactly as before, and
`Resync` rewrites it before it can be kept. This is `disks/old_jobs.go` and `overlay/upgrade.go`, about 100 lines, and nothing new can
reach them. `test/system/jobs/unsynced-disk-outlasts-upgrade.sh` checks all three outcomes with the real 0.6.0.

## What it costs

`bench/jobs.sh` with two recorded rc1 boots on a sparse image and ext4, in three alternating runs. The candidate is 8c6148f1. Times are in seconds.

| Machine | Work | 7247799c | Synced |
|---|---|---|---|
| Idle, 32 cores | 2 jobs | 4.80, 4.54, 4.47 | 5.26, 5.26, 5.01 |
| | 16 jobs | 7.51, 7.34, 6.46 | 8.32, 8.53, 8.20 |
| | 20 jobs of `true`, one after another | 1.12, 1.29, 0.99 | 1.23, 1.32, 1.26 |
| Four cores of a busy one | 5,000 flushed writes of 4 KiB | 0.44, 0.35, 0.40 | 1.42, 1.31, 1.36 |

By the medians, a job takes 0.7 s (16%) longer beside one other, and 1.0 s (13%) beside fifteen. A flush takes 0.2 ms longer. The candidate also
has [the new verdict](verdict-by-open-disk.md), which asks the node once for these jobs, as the old one did. The cost has yet to be won back.

## A wrong guess about `cache.no-flush`

The plan was to send those who want the old speed to QEMU's `cache.no-flush`. With it, the 5,000 writes took 1.45, 1.26 and 1.41 s, which is no gain.
QEMU 7.2's trace shows why: it sends the same five NBD flushes with `cache.no-flush=on`, with that option on both nodes, with `cache=unsafe`,
and with none. The option skips only QEMU's flush to the device, and still makes its flush to the operating system, which on NBD is evidently the request itself.

It does work on `{file}`: 0.61 s against 2.30 in one run. On a socket, `snapshot=on` sent the node no write and no flush. The manual names both.
