# Testing guests' writes and the connectors

A model tested 2217f6d and then ef8dcda, on real processes. It read the overlay, NBD, vhost-user-blk and the memory budget first, and
then aimed one fault at each weak spot. Each find repeated, and passed with its trigger left out. 352526e has them too, unless stated.

## Finds

| ID | Promise | What goes wrong |
|---|---|---|
| N427 | 1, 5 | A write fails on a full host, and the next takes its place in the log. If the device then loses that one, reads give the failed write's bytes, with no error. |
| N421 | 5 | Where `/sys/dev/block` is masked, a guest that outlives a crash of ext4 reads older data, with no error. It is N290 again. |
| N428 | 5 | On a nearly full btrfs, and once on ext4 with `data=journal`, a restart after a failed sync drops the only copy of unflushed writes, and refuses the disk. It is new with N301's fix. |
| N420 | Memory | 48 vhost-user-blk guests with full queues take a node to 281 to 292 MiB of 128. |
| N424 | 4 | With 64 disks connected under 128 MiB, eight stalled clients and an origin 120 ms away, a modest guest waits 2.6 to 2.8 s. 352526e takes 2.05 s. |
| N425 | Full host | On a btrfs with no room for metadata, a restarted node takes no command, and may refuse a sound disk. Nothing is lost. |
| N422 | Sockets | A deleted `control.sock` never comes back. Commands exit 75, while `/readyz` passes. |
| N423 | Memory | A commit of a million separate ranges takes the node from 87 MiB to 169 of 128. 352526e takes 140. |
| N426 | Memory | After a kill, a node with 800 written disks takes 133 to 217 MiB of 128 to start. |

## What held

- Random writes, trims and flushes on six connections, against a model of the disk, on ext4 and XFS: 232,000 writes under 60 kills,
  13 stops, 30 power cuts, 56 spells of failed write-back on a nearly full host, 17 full hosts, 13 keeps and 15 commits. One run had 60
  other disks connected and six stalled clients, so that large requests went in parts. A power cut was a shutdown of the file system.
- Seven upgrades from 352526e under three guests each (`attach`, `run` and `run --keep-on-failure`), with QEMU's NBD client: 155,000
  writes and 92,000 checked reads over 21 restarts. All 21 disks were right when kept and when committed.
- In those runs, 42 writes by a second process after a restart were all refused, as were 21 detaches of a disk in use.
- A Linux guest checked its own writes through 41 faults on vhost-user-blk and 32 on NBD: kills, stops, pauses, resets and added memory.
- Under 128 MiB, the node took 106 MiB for 40 disks with 16 connections each, and 76 MiB for 150 writers on a frozen file system.
- A scripted vhost-user-blk guest made 37,000 requests through 168 restarts and 39 hang-ups. 83 commits in 17 chains read back right.
- Of 156 damaged overlays, 142 were refused, four failed reads and ten were unharmed. None gave wrong bytes.
- At limits of 4 and 32 MiB, all 8,194 trims that free a block succeeded, after empty trims had used up their room.
- A btrfs that is full of data alone: the node restarted and kept a disk, twice.

## Leads

- N427 may have a second form. If a whole record stays because its receipt failed, and the device loses a next record of the same size,
  a restart would replay the failed write in its place.
- 150 disks that all compact at once took 132 MiB of 128, in one run.
- Where no mounting is known, as on btrfs, a receipt from before a crash or in a snapshot still counts, and may refuse a sound disk.
- Of eight copies of a disk's folder taken under a running guest, four were refused when restored, since the mark was ahead of the log.
  No promise covers such a copy.
- A container that gets a new boot ID at each start would make the node forget its receipts and live clients.
- When the node itself drops a connection, its process stops counting as the writer until it reconnects.
- Not tried: systemd's kept sockets, the limit on the maps of writes, unreadable unflushed tails, and paused guests over a restart (X22).
