# The promises before 0.7.0: a record under faults, an upgrade, stored formats and the old cases

The tester was a model that wrote none of the code. It had four cores. It found no loss and no wrong answer.

## The checker

It is the outside checker of [the last check](core-record-0.6.0.md), and not `test/history`. It runs the real programs as 6 to 10 hosts, two
origins and a witness, each with its own network, boot ID and device. It records every command and disk request, and knows every right byte.
It borrows only the project's client of the wire protocol, to hear advertisements. For this check it learnt parts, snapshots, teams,
buckets, pods' volumes and a restore of every member.

Faults are drawn at random. Hosts and members are killed, stopped, paused, cut off either way, slowed to 2 Mb/s, frozen and deprived of power. They come back on old, empty,
full or damaged disks. Publishers, commits, backups, restores, jobs, the volume driver and its holder are killed too. `rm` and `gc --grace 0` run throughout.

Two of its rules had to follow the changelog. A VM now has either sockets or a writable file. And a `commit` that is refused as possibly incomplete, after
a fault of its host, is repeated with `--allow-incomplete`, since the checker does not always reconnect. The bytes must still be right.

## What is promised, and how it was checked

| Promise | Source | Check |
|---|---|---|
| A read has the image's bytes or the guest's own | The brief, promise 1 | Every sector, over NBD, vhost-user-blk and files |
| Only verified, durable pieces are advertised | The brief, promise 2 | Each is looked up on the host's device, and again after a power loss |
| Writes stay private | The brief, promise 3 | Every guest has its own model. A job whose commit exits 1 has published nothing |
| A read takes 2 s at most, and otherwise completes rightly | The brief, promise 4 | Each read's time, beside the faults that it overlaps. Only runs of ten hosts can test the 2 s beside a failed host |
| Acknowledged writes survive a kill, and flushed ones a power loss | Promise 5 | Disks are resumed and read back. Commits are exported and compared |
| A bootable or safe image stays, and `gc` spares what a disk needs | Promise 6 | Reads long after `rm` and `gc`. At the end, an export of every image from each origin alone |
| Names are fixed, and tags are fresh | Promise 7 | Each attach against the tag's history. One shared tag must be linearizable |
| Parts belong to their disk, wait and never fail, and no job depends on another | Hypervisors | Jobs read and map them, and store into private mappings, while other jobs are killed |
| A clone has the memory and the disk of one moment, and nothing of another clone | Snapshots | Linux 6.12 sums a file in memory, one on disk and one with dirty pages, before and after it drops its caches |
| A backup that exits 0 is whole, and a killed backup or restore can be repeated | Origins, S3 | Each is restored and verified, and must have every image that was safe throughout |
| A lag of 0 means that the bucket has every change | S3 | All members lose their disks, and the farm is restored from the origin's own backup |
| A restored farm refuses tags, changes and narrower keys until the loss is accepted, and guests wait | Promise 7, origins | Tried for 8 s, while four guests read images that no host has |
| A key or a group with a prefix reaches no other image. A revoked key stays refused | Keys | Ten kinds of command and `attach`, during the faults and after the restore |
| A pod gets only its namespace's images, keeps its disk through restarts, and leaves none behind | Kubernetes | The checker plays the kubelet, and cuts its own calls short |

Not checked here: the brief's scale and speed, promise 8, a farm's falling quiet, warming, a real kubelet, KVM, Amazon's own S3, and a bucket that fails.

## The checker can fail

One run falsified answers in 20 ways, and the promise that each breaks was reported. They were wrong bytes in a read, a part, a volume, a clone, a commit and an export; writes lost
in four forms; an unflushed write taken as flushed; a late read; a lost advertised piece; a lost image; a returned name; a stale tag; a stale release;
a history that is not linearizable; a backup without packs; and a key that was let in. Where several kinds break one promise, the run does not show which was seen.

## The record

| Run | Build | Faults | Reads | Writes | Result |
|---|---|---|---|---|---|
| Trial, new features | 11f9706d | 21 | 18,447 | 2,618 | One clone panicked (below). Six reports were the checker's mistakes |
| Trial, new features | 11f9706d | 56 | 38,453 | 5,008 | Five refused commits, which led to the rule above |
| Ten hosts | 5c8c916a | 42 | 83,019 | 14,993 | Held. No read took over 1.2 s while promise 4 applied |
| New features | 5c8c916a | 46 | 36,497 | 7,656 | Held |
| A rolling upgrade from 0.6.0 | 5c8c916a | 67 | 49,009 | 6,832 | Held |
| New features, with several hosts and members down at once | 5c8c916a | 283 | 26,157 | 4,051 | Held |
| Ten hosts | 99fb09a0 | 46 | 89,021 | 12,939 | Held, with the same bound on reads |
| New features | 99fb09a0 | 52 | 36,872 | 6,052 | Held |

An earlier trial is left out, since the checker gave its bucket no credentials and still mixed files with sockets.

## Clones that panicked

One clone of the first run above ended by itself, and the checker had not kept its console. That looked like wrong memory. 819 further resumes, beside paused daemons,
were all sound. With more clones at once and a key pressed every 20 ms, 10 of 1,270 panicked. Nine had the signature of
[N3900](../bugs/N3900-qemu-7-spoils-a-guests-flags.md): a double fault just after `cmpxchg16b`, with a register's value in the flags.
The tenth lost its first process to a protection fault on its return from the kernel, which a stray nested-task flag would explain. That is inferred,
and so is the cause of the first. In those runs, 89 comparisons of the whole memory with its export found no difference.

A last run was meant to measure N3900's remedy, with four snapshots that had `clearcpuid=cx16` and four that did not. None of 604 and 601 clones failed, so it
shows nothing either way. All nine double faults had been of one snapshot and one address, so the chance seems to depend on the state in which a guest was saved.

## The upgrade with the package

The packages of 7247799c and 11f9706d were installed with `dpkg`, over private copies of `/usr`, `/etc` and `/var`. A private systemd ran their units,
without the units' sandboxes, which it cannot set up. `packaging/check-upgrade` covers those. The farm was one origin and one host, with a cache of 16 MiB.

Four Linux guests read and wrote an ext4 throughout: one on an attached disk, a job over NBD, a job on vhost-user-blk, and one on a `--file`. A fifth disk was kept.
The package restarted both daemons. The guests' image was then removed and `gc` was run, and each daemon was killed once.

In 218 rounds no guest saw an error or a wrong sum, and no round took over 1.3 s. Both jobs of 0.6.0 committed their disks. All five disks passed `e2fsck` and had
every write. A backup of 0.6.0 passed `verify`, and a snapshot of one commit resumed through a restart of the node.

## Stored formats

Every release's fixture opens. These were added:

| Where | What |
|---|---|
| `test/formats/testdata/0.6.0-extras` | Further disks, a linked socket, a file, labels, a revoked key, a key with a prefix, and a backup |
| `0.7.0` and `0.7.0-killed` beside it | All of that, and the log's version 3 with its stamp, cutting 2, parts, a limited reader's key, a backup in a bucket, and a WAL |
| `internal/image/store/testdata/v1` | The piece table, sections, ends and a sample |
| `internal/kube/testdata/v1` | A volume's record |
| Tests of `shares` and `sharefs` | A shared folder's note, and its table's layout |

A snapshot's description already had such a test. There is no fixture of a saved guest, of a disk's `ledger.json`, or of a log with several members.
The fixtures of 0.7.0 are from 11f9706d, and not from the release itself.

## The bugs' original scripts

All 356 ran on 11f9706d, five at a time. None shows a new bug.

| Scripts | Result |
|---|---|
| 342 | They hold. Four did so only in a second run, since the first had its temporary folder under `/run`, which they hide |
| N35, N41, N79, N82, N83, N88 | Outdated. They boot a bare name that no majority confirms, and hold with `SWARMBOOT_STALE_OK=true`, as the changelog advises |
| N32, N1621 | Outdated. They run an origin of 0.4.0 or older beside today's, which is now refused. N1621 has a script from 0.6.0 in `test/system` |
| N2606 | Outdated. Its replacement of an origin now needs `replace`. `test/system` has it under that rule |
| X108, X170 | Outdated. They change a copy of a store, which now counts as a backup. `test/system` has both under that rule |
| X100, X113 | Stated limits of promise 6: an exact clone of a host, and an early image's dead publisher |
| X135 | A known issue: a survivor waits for a forgotten peer that its `peers` still lists |

## X71

Its script has the open script's input, message and 5 s, and has had them since 1962ccf5. In 20 runs the refusal took 0.58 to 0.75 s.
