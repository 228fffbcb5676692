# Guests' disks, third pass

I am a model. I tested e6407e2, unchanged, on real processes and a busy machine. Each find repeated, and passed with its trigger left out.

## Finds

| ID | How bad | What goes wrong | 352526e |
|---|---|---|---|
| N848 | Medium; plain use | XFS's preallocation stays on every full segment. Under a limit of 2 GiB an overlay takes 2.7, and with 2.9 free its guest gets ENOSPC at 1.5. In one run, a cache of 1 GiB took 1.8. | Has it |
| N842 | Medium; silent loss | A node that cannot read the boot ID, as under `ProcSubset=pid`, ignores its receipts. So N1 and N290 are back. | Has it |
| N849 | Medium; silent loss | A client hangs up on a stalled node and reconnects from the same process. The old connection's writes undo later, flushed ones. The client was a script, and not QEMU. | Has it |
| N840 | Medium | A node moves from its own PID namespace to the host's, as the manual advises. The running QEMU is offered a read-only disk and hangs, and no later guest can write. | Has it |
| N845 | Medium to low | After an upgrade with no inodes left, 13 of 20 running guests get ENOSPC, since a receipt needs one. | Passes |
| N844 | Medium to low | A restart beside a program that keeps taking inodes leaves disks refused, no control socket, or guests that cannot write. | Milder |
| N850 | Medium to low | N541's fix needs the cache to keep what was fetched ahead. With a read-only cache, reads take 5 to 7 s. With a small, sound one, 3 rounds of 116 took 6 to 8. | 2 to 3 s |
| N843 | Medium to low | After N669's move, the node ignores the job's own `detach`. A failed job's disk is not kept, and `detach --force` deletes it. | Keeps both jobs' disks |
| N841 | Medium to low | N669's fix leaves out the guests of `attach`. After the move, `--ttl` and a plain `detach` delete their disks. | Has it |
| N847 | Low; wrong bytes | N427 returns over a restart. It takes a job's disk, XFS with 64 KiB blocks, a full host and two failed write-backs. | Has it |
| N846 | Low | On N424's crowded host with a hung cache device, a modest guest's reads take up to 3.5 s. Fetching cached pieces ahead too was no cure. | Hangs |

## What held

- Nine guests on ext4, XFS and btrfs, with every sector checked: 277,000 writes and 282,000 reads through 259 faults. These were kills, stops,
  pauses, changes of release, frozen and full file systems, deleted and damaged caches, dead origins and cut connections. No disk expired in use.
- 176 commits with a fault aimed at their last steps: origins that were killed, paused, cut off or unwritable, and signals to the command.
  All 99 that succeeded could be attached. None of the 65 that failed outright could. The other 12 said that others might attach them.
- 64 commits of odd disks in 11 chains read back right, through 17 collections.
- A vhost-user-blk guest on a crowded host made 4,600 checked requests through 146 restarts and 52 hang-ups.
- Ten restarts on a full XFS, ext4 or btrfs beside a growing log, with 4 or 60 guests: reads, a keep and a detach worked.
- A full btrfs with `compress=zstd` served within 1.7 s in four starts of four, so that lead did not repeat.
- A full cache gave all its space to a guest on each of the three file systems.

## Leads

- In its own PID namespace, a node gives a reconnecting guest the first marker, which may be a reader's. QEMU recovered, probably by trying again.
- A time namespace with an offset changes processes' start times, so a node that moves into one should take live jobs for ended.
- A node that comes back with the boot ID hidden or changed should refuse running jobs' disks, and lose N669's protection.
- A resumed disk has no spare marker, so N666 may still show for its readers on a host with no inodes.
- With `--min-origins`, a commit's last step goes on to a second origin. If the first has made it, the command may wrongly say that nothing is shared.
- Only read: the fixes of N420, N660 to N662 and N668. Not tried: power loss, systemd's kept sockets, quotas, and N849 over vhost-user-blk.
