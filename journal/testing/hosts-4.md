# Testing hosts, clients and connectors, fourth pass

I am a model, and wrote none of the code. I tested 5e2261e, unchanged and as separate processes, and then the fixes of 6df9153.

## Finds

Each showed at least twice, and passed with its trigger left out.

| ID | What went wrong | Came from | At 6df9153 |
|---|---|---|---|
| N1420 | A job gets TERM during `attach --resume`, and its clean-up does not wait for that command. The kept disk is deleted. With no fault, 15 of 51 resumes that exited 75 lost it | N1131's fix | Its script passes |
| N1421 | An interrupted `attach --resume --ttl` keeps the disk again with the resume's time to live, which deletes it | N1131's fix | Its script passes |
| N1423 | A paused node's guest is killed with half a write on one connection and a whole one on another. A retry's plain `attach` gets that write | N1125's second fix | Its script passes |
| N1422 | HUP ends a resume as KILL does | A gap in N1131's fix | Listed under N1131 |
| N1424 | As N1421, if the node is killed during the resume. A plain `detach` keeps the disk again, but the record has lost the old time to live | A gap in N890's fix | Open |

At 6df9153, INT or TERM at random times still lost the disk in 3 of 128 resumes that exited 75. That fits the moment that N1131 names.

## What held

| Fixes | Test | Result |
|---|---|---|
| N954, N1122, N1123, N1127, N662 | Resumes, jobs, keeps and commits of kept disks on ext4, XFS and btrfs. The host was full, frozen, immutable, or out of inodes or descriptors, and one run hid `/sys`. The faults came at random, and were not aimed at each fix's moment | 8,768 rounds over 507 restarts, 235 of them after a crash of the file system. No disk was lost, none of 11,014 reads was stale, and each failed `attach`, `detach` or `commit` exited 75 |
| N840, N951, N1129, N1183 | The node restarted in or out of a container at random, at times from 352526e, under a guest, a job and a reader | 356 restarts, with no refused write, wrong read or deleted disk |
| N952, N1000, N1001, N1124, N1125 | NBD clients that were killed, closed or half-closed with up to 3,000 requests queued, most beside a paused node | 587 rounds, all right |
| N950, N1126, N1180, N1181 | Each one's trigger, all but N1180's with a restart of the node by KILL and by TERM | 2 of 2 each |
| N1184 | ENOMEM and ENOBUFS, injected into `accept` | The node answered afterwards |
| | Earlier testers' loads: 294,000 writes through 300 faults, keeps and commits; 183,000 vhost-user-blk requests through 595 restarts; 6,300 commands against the table of a disk's life | No wrong result |

For N660, N668 and N953 I only read the code and ran the existing scripts, which pass. N661 and N1182 were only read.

The earlier load of writes is out of date in two ways. After a crash of the file system it expects a disk that the manual now refuses to a live guest,
so I left that fault out. And its vhost-user-blk client died of its own descriptors during the run.

## Leads

- The advice for N1131, to run `detach --keep`, leaves the resume's `--ttl` on the disk too.
- A repeated resume has no `was_kept`, so one that follows a lost answer or a node's death is not undone if it fails in turn.
- A retry's `run --resume` that comes before a failed resume has kept the disk again takes it for attached, and would delete it at its end.
- A job that began inside the node's container may lose its disk if the node alone moves out.
- Not tried: systemd's kept sockets, QEMU, and a Linux guest.
