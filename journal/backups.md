# Backups of a busy store

## The problem, and how we knew

The manual said how to restore a backup, but not how to take one. I copied one origin's store 60 times with `cp -a`, while the farm published, removed and collected 208 releases of 4 MB, and ran `verify` on each copy.

| Copy | Sound | Lacks an image's record | Lacks a piece |
|---|---|---|---|
| `cp -a` | 29 | 28 | 3 |
| `backup`, in turn with it | 60 | 0 | 0 |

Each copy is counted by its first complaint. An origin mends a lost record if it has the pieces, and I did not count how often it had. The load is far heavier than a real farm's, but a real copy takes far longer.

## The options

Only the chosen design was built.

| Design | Verdict |
|---|---|
| A file system's snapshot | It is as sound as a power cut, and still works. But ext4 on a plain disk has none, and nothing checks it. |
| Keep `gc` away for the whole copy | `gc` gives up after 10 minutes, and a terabyte takes longer. |
| Hard-link the packs under the lock, and then copy the links | A killed backup would leave links that keep `gc` from freeing anything. |
| Fetch pieces over the network, as an empty origin does | It could run on any machine, and confirm its moment with the log. But it would load the serving origin, and the copy would need a `gc` of its own. |
| **Copy the packs with no lock, and then the rest under the lock** | Packs never change, so the locked round has only what came meanwhile. Publishes never wait for it. |

The locked round reads the records and tombstones, then the log, and then lists the packs. Records that were newer than the log would be proposed at the restore, and packs that were older would lack its images.

**Every backup is a new folder.** Updating one folder in place is the usual way to be incremental. But it would copy a mistaken `rm` and `gc` over the only good backup. Hard links to the last backup save as much, and destroy nothing.

**The check is that of `verify`.** At first it was the store's scrub, whose linked receipts let an incremental backup read only the new packs. That [vouched for rot](bugs/X197-reused-pack-and-restored-record.md), and its list of images [had drifted](bugs/N1542-backup-passes-without-a-disks-image.md) from that of `verify`. The numbers below are from before that change.

**The moment is the farm's.** At first it was one origin's, so [a dead origin's backups passed for ever](bugs/X111-backup-of-lagging-origin-exits-0.md). The command now asks a majority what the copy must have.

**A backup knows that it is one.** At first a farm that was restored from it looked like one that had restarted. [X103](bugs/X103-every-copy-rolled-back.md) has the mark, and the places for it that were dropped.

## Numbers

`bench/backup.sh`, on 8 cores and one virtual disk that other work was using. The store is dropped from the page cache before each copy, though the machine's host may still cache it. `cp` is followed by a sync, and checks nothing.

| Store, seconds in each run | `cp -a` | `backup` | With `--reuse`, after a release |
|---|---|---|---|
| 17 MiB, of which 1 is that release | 0.030, 0.042, 0.027 | 0.167, 0.129, 0.054 | 0.031, 0.029, 0.028 |
| 885 MiB, of which 35 | 0.91, 0.77, 0.82 | 1.20, 1.40, 1.26 | 0.17, 0.20, 0.19 |

So a full backup is about half as slow again as `cp`, since it reads back and hashes what it wrote. No larger store was timed, for lack of scratch space.
