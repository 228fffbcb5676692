# The operator's tools, fourth pass

A model that wrote none of the code tested 5e2261e as separate processes: the upgrade, Debian 12's kernel, the first steps and restores.
It also judged the history check's watch for stalls.

## Finds

Each showed in 3 of 3 runs, and has a control that passes. "Old" says whether 352526e has it.

| ID | Severity | Old | What happens | Cause |
|---|---|---|---|---|
| N1461 | Loses a kept disk's image, after both stores are lost | Yes | Origin B's backup is restored at A, and B starts empty. `images --check` passes, and `gc` waits for no unknown host. It frees the image of a host that came after the backup and is off, against promise 6. Swapped backups do the same, and so does a lone A. | The backup's only contact is A, now the origin itself. `readContacts` takes that for another member, and `noteReply` has no contact by which to judge B. |
| N1460 | A wrong message | No | If the command of `run --resume` cannot start, `run` logs `the disk is in trouble` and "deleted or replaced", though the disk stays kept. The runbook takes that for the farm's fault. | `report` has `follow` compare IDs, and the disk has its former one back. |

At 4b7bae6 both scripts pass. So do all 12 ways that were tried to restore either backup at either address, of which four had failed, and 16 more random days.

## What held

- `packaging/check-upgrade` from 352526e passed unchanged, in 32 minutes on six busy cores: 3,795 writes and 7,590 reads with no error.
- N1163's fix, on Linux 6.1.0-61 under emulation: 50 of 50 jobs started, 15 of them held to one processor and 20 in batches of ten.
  Six signals reached the command once, whether sent to `run` or to its group. 40 signals around the start of `run --resume` left the disk kept, and no process.
- On that kernel, on each of ext4, XFS, btrfs, tmpfs and overlayfs: `publish`, keeping and resuming over three restarts of the node, unflushed writes over two more,
  `commit`, `gc` and `verify`. The code's calls that need a newer kernel are tunings, or have a fallback.
- On that kernel, 17 of 22 scripts from `test/known/fixed` passed. Three could not be set up, one ran out of time, and N425's is under Leads.
- On the test machine's kernel, 375 signals around the start of `run --resume` left the disk kept.
- The README's first steps in a fresh clone: `demo`, and the five commands with an emulated guest.
- 45 random days in which one origin was restored by `tar`, `cp -a` or `cp -al` while the other was dead. That one then returned, was retired, or started empty or on a backup.
  One day found N1461. In six, `verify` rightly failed at the end for a kept disk's image that no backup had. The checker has not been tried against a lying build.

## The history check's watch for stalls

It cannot excuse a late read. Only the rule for refusals of advertised pieces reads `Stalled`, and the rules for deadlines, wrong bytes and power losses are unchanged.

That one rule is laxer than before. It believes the product's own `slow_reads`, needs no disk fault in the record, and has no limit.
A build whose cache slept for a second in every tenth read refused 1,255 requests in about 12 s on a sound disk, and served 126. The old rule failed that record, and the new one passed it.
A second such run failed under both. Those refusals break no promise, so the change is fair, but the check no longer guards against a cache that stalls itself.
A limit on the share of excused refusals in a run with no sick disk would restore that.

## Leads

- The runbook does not say how to take a backup.
- N425's script failed 2 of 2 runs on the emulated 6.1 kernel, where a restart on a full btrfs took 34 s and then worked. The node waited for room in `setxattr`,
  which `holdMetadata` calls 2,048 times at each start, also for attributes that exist. It was not timed on real hardware.
- A signal that comes between `run`'s attach and its command's start gives exit code 1 or 75, by the moment. It gave 1 in 14 of the 375.
- `verify` says "which is removed" of an image that a restore has lost, and that a kept disk still uses.
- Not tried: a reboot under systemd, 1,008 disks through an upgrade, arm64, and Debian 12's kernel under a sick disk.
