# The core of 0.5.0, checked against a record

The tester is a model. It read the code behind the promises, and ran the released program, unchanged, as separate processes. All eight finds
came from reading. Each has a script under its ID, which passes when the trigger is left out. Random faults found nothing.

## Finds

| ID | Kind | Promise | For users | Cause |
|---|---|---|---|---|
| N1705 | Lost data | L3, L5 | If you unplug one of a VM's disks after a restart of the node, before the guest has used its others again, the VM counts as unused. `--ttl` or a plain `detach` then deletes all its disks. Have the guest use each disk before you unplug one. | `clients.Pass.Leave` clears `cutOff` when any one connection ends, and a VM's disks share one set of clients. |
| N1700 | Wrong answer | L9, L17 | Under `nohup`, a logout's HUP still ends QEMU, which exits 0. The job passes, and `--commit` publishes and tags the unfinished disk. Use `setsid` instead of `nohup`. | `process.catch` leaves out an ignored signal, so `failIfStopped` never hears of it. |
| N1702 | Wrong answer | R14, R12 | Racks of under four hosts share one copy of a warmed image, with each other or with a full rack, and `warm --farm --wait` exits 0. A rack of six held 32 of 48 MiB. Give each rack at least four hosts. | `grid.divide` pools small racks, and `foldSmall` adds the rest to a full rack's row. The manual does not say so. |
| N1703 | Wrong answer | R14 | A host counts as warm with only part of a hot set that is over half its cache. Make `--cache-size` at least twice what a boot reads. | `prefetch.Image.Warm` cuts the list, and returns no error. |
| N1701 | Late reads | R3, R4 | A VM that reads hard on several disks takes its neighbours' bandwidth. With eight disks on 120 Mb/s, a neighbour's reads took 2.9 s, and 0.6 s with the same load on one disk. Count each busy disk as a guest when you size links. | `imagedisk.New` makes a `piece.Guest` for each disk, so each has its own share and reservation. |
| N1704 | Late reads | R3, R17 | A site's hosts keep to their own origin while its link is full and another site's is idle. Six guests on 64 Mb/s waited 3.3 to 4.2 s. Size each site's origins for all of that site's guests. | `Scheduler.origin` leaves a backed-up origin only for one of the same site. Hedges did not go to the other, probably because `queueAt` gives it the queue that relays report. |
| N1706 | Memory | M2 | Vhost-user-blk guests with many full queues take a node past `--memory`: 340 MiB of 256 with 24 disks, and 685 of 512 with 56. Give guests `num-queues=2`, or allow 16 MiB for each disk beyond the first 64 MiB. | `hasPlace` allows 1,024 goroutines for a disk, on top of the buffers that use up the same 4 MiB. |
| N1707 | Refusal | R10, R14 | A stall of the cache disk for 3 s as a warming begins can make `warm --farm --wait` exit 1. Run it again. | `Cache.Fault` counts its 10 s from an earlier warming's last call, if nothing has been written since. |

## What held

Two origins, a witness and ten hosts at two sites ran for 1,070 s in five runs, on three cores, through 790 faults. Machines were killed,
paused, cut off, slowed, frozen and filled, lost power, and had their caches damaged or deleted. The link between the sites was cut too.

Each machine had ext4 (ordered or writeback), XFS or Btrfs on a device with a volatile cache. At a power loss, each sector that had been
written since the last flush got any one of its versions. The cut came during a flush if the device had enough of them.

| What was checked | Count |
|---|---|
| Reads, compared byte for byte | 827,432 |
| Writes | 417,067 |
| Answers through vhost-user-blk on two queues, and its reconnections | 772,365 and 176 |
| VMs with three disks, on both protocols at once | 280 |
| Commits, of first, further and blank disks | 167 |
| Power losses of hosts, of one member, and of all members | 225, 85 and 2 |
| Disks resumed after a power loss, with every flushed sector | 457 |
| Advertisements found on the disk, and again after a power loss | 779,345 and 185,072 |
| Steps of rotations of the farm's key, with a key for each machine | 94 |
| Restores of all members from a backup under running guests | 8 |
| Operations on one shared tag, all linearizable | 3,412 |

No read within promise 4 took over 1.2 s. Another 809 did, outside it. Two of the runs failed more machines than that promise allows.

In a run with planted faults, the checker flagged wrong bytes, lost writes, lost pieces, lost images, stale tags and a returned name. It did
not flag the 12 planted late reads, in a run that also failed too many hosts, so that part was not shown to work.

These held in separate tests:

- A Linux guest under QEMU 10, with three vhost-user-blk disks, compared what it wrote through 15 faults. They included repeated kills of
  the node, and pausing and continuing the guest while the node was down.
- Warming 16 hosts in four racks brought each piece into each site and each rack once, to within 0.1%.
- A restore just after a whole rotation was noticed.
- A resumed disk on Btrfs was kept again by a plain `detach` after a power loss.

## Not covered

- A Linux guest under KVM. One try did not boot in 60 s, on busy cores, and the cause was not sought.
- Delay between sites, expiring keys under load, and farms of over 16 hosts.

## Leads

All are from reading, and none was reproduced.

- A host that is off during a whole rotation has a receipt that no origin trusts. If only such hosts heard of a change, a restore that loses
  it goes unnoticed.
- If compiling a plan fails or takes over 3 s, `Origin.resolve` answers with no plan. Hosts would then count as warm with no hot set.
- `writer.drain` discards deleted segments only as it begins. While pieces come faster than the disk takes them, deleted files may stay open.
- `Node.Start` reads the cache's folder in `cacheDisk` with no time limit, before it serves guests. A hung cache disk could stop a restart.
- A warming counts pieces in a segment that has been cut short under a running node, since `checkNamed` ignores that.
- `gate.names` never forgets a name, so it grows with the hosts that have advertised one.
