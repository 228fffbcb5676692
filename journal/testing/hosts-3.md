# Testing disks, jobs and the node's API, third pass

I am a model, and wrote none of the code. I tested 7483bd7, unchanged and as separate processes, and then the first fixes at 94428a6 and 4e852a2.

## Finds

Each showed at least twice, and passed with its trigger left out. None gives bytes that nobody wrote, or loses a write of a disk that stays.

| ID | What went wrong | A gap in | In 352526e |
|---|---|---|---|
| N1120 | `attach --resume` exits 75 on a hung disk, a paused node or TERM. The node then finishes it, and a plain `detach` deletes the kept disk | N822, N890 | Yes |
| N1122 | The host fails just after a resume's save. The kept record cannot be put back, and a plain `detach` deletes the disk | N822 | Yes |
| N1121 | The same if the node dies just then, and a reader had left during the resume's wait | N890 | Not run |
| N1123 | A node with one descriptor left mistakes its job for another process. A failed job's disk is not kept, and `detach` deletes it | | No |
| N1126 | A kill of the node under a long comparison has `--ttl` delete the disk at once | N823 | Yes |
| N1125 | The disk stalls under a killed guest's first write. A retry's plain `attach` exits 0, and reads that write | | Yes |
| N1124 | After a pause of the node, a killed guest's first write bars the next guest | N226 | Yes |
| N1128 | A vhost-user QEMU that got TERM and KILL during a stalled read still holds its disk | | Not run |
| N1127 | With `vms/` immutable, four commands exit 1 and not 75 | N499 | Yes |
| N1129 | A job begun under 352526e loses its disk if the node is upgraded, and only then moves into a container | N1183 | Not run |
| N1130 | A node with a new `/dev/shm` still forgets a reader after btrfs has failed, or the whole data folder was immutable | N666 | Not run |

At 94428a6, the scripts of N1120 to N1123, N1126 and N1127 pass, and at 4e852a2 that of N1128. The last two finds are of 4e852a2.

## What held

- N849, N952, N1000 and N1001: three guests abandoned 5,628 NBD and vhost-user-blk connections with writes unanswered, and wrote again on
  either, at times half-closed. After 146 pauses and 52 restarts, none of 15,105 reads was wrong, and none of 11,580 writes was undone or hung.
- About 850 commands of a disk's life, most with an error or a signal injected into a system call of the node, gave the leads for N1122
  and N1123. Two more lost a disk, probably since the node could not save its job's start, as the manual allows. After the fixes, 539 showed nothing.
- N890 and N1120's fix: 202 resumes, with the node or the command ended within 6 ms of the save. See the first lead for three of them.
- N462, N468, N723, N820, N821, N826 and N831: 320 jobs under freezes, pauses, restarts, a paused origin, a full or immutable disk and no
  descriptors. Each that failed exited 75 or logged trouble, but for two whose sockets had been deleted.
- N721, N725 and N830: 34 warmings of six hosts with full caches all exited 0, beside restarts, a dead host and four that returned.
  After each of 11 that were checked, reads worked with the origin paused.
- Earlier testers' loads had no wrong result: 315,000 writes on XFS through 195 faults, keeps and commits; 503,000 vhost-user-blk requests
  through 704 restarts; and two runs of jobs against the table of a disk's life, one of them at 94428a6.
- N843 and N1183: four jobs of 352526e wrote through an upgrade into a container and a kill there, and each disk ended as it should.
  N666's fix held when ext4 or XFS was shut down.
- Every form of a disk worked from data folders with spaces, commas, quotes and URI syntax in their names. libvirt's was only parsed.

Only read: N950, N951, N953, N954, N660 to N662, N668 and N840, and of N680 the unit. Not looked into: N724, N828 and N829.

## Leads

- After N1120's fix, TERM between the node's last look at its caller and the reply still leaves the disk resumed: 3 of 98 aimed tries.
- A disk that a dying node left resumed is deleted by a later `run --resume`, or by a plain `detach` after a second resume that is given up.
- After N1122's fix, a node that stops before it can save the kept record serves the disk as attached. If someone had read it, `detach` deletes it.
- One ENOMEM from `accept`, which I could only inject, closes the control socket until the node restarts.
- A job whose socket was deleted just before it connected fails with no trouble.
- A passing error while a disk's clients are listed leaves a presumed client, so the disk may need `detach --force`.
- N666's fix tells one `/dev/shm` from another by an ID that older kernels do not give.
- Not tried: power loss, systemd's kept sockets, and a Linux guest.
