# Testing dense hosts

A model that wrote none of the code tested the changes to serving guests between c9dde53 and 5b50817: the write queue, shared free lists, probation,
whole shares, and the faster start of commands. The machine was busy throughout, so nothing here is a timing.

## Two faults, both in the write queue

**A client that took no replies stopped the disk's writes.** The queue's one goroutine sent each batch's replies itself, and waited while the socket was full.
The writes behind that batch stayed undone. If the client then said goodbye and closed only its sending side, every write on the disk's other connections
waited for those. Reading `awaitDeparted` beside the queue showed it. `TestQueuedWritesLandWhileTheirClientTakesNoReplies` passes at c9dde53, and failed before the fix.

The queue now gives the socket what it takes at once, and leaves the rest to a goroutine. That keeps one of the connection's 256 buffers, which bounds
such goroutines. Sending every batch from a goroutine would be simpler, but adds the wake-up that the queue exists to save. It was not built.

**A failing disk counted about a third too many failed writes.** A guest that saw 3,449 failures was listed with 4,788, since each batch's failed `Acknowledge`
counted as one more. Eight staged writes that failed only there would have counted as one. Now only a staged write asks for an acknowledgement, and each asks
until one succeeds. On a crashed XFS the two counts then agreed exactly, four times of four.

## What held

Two guests, one over NBD and one over vhost-user-blk, each ran 48 workers on a node with `--memory 128MiB`. They mixed writes of 512 bytes to 2 MiB, FUA, zeroes,
flushes and reads, and kept for each sector the contents that promise 5 allows. Every read was checked, and all of the written area after each round.

| Fault | Rounds | Result |
|---|---|---|
| The client hangs up within 300 ms, again and again; the node is killed or stopped five times a round | 3, and 2 under the race detector with 512 MiB | No wrong sector, refusal, hang or race |
| The file system fills; the node is killed, and restarts while it is full | 3 on ext4, 2 on XFS | No acknowledged write lost, and no read failed |
| The file system is shut down without its log, and mounted again | 3 on ext4, 2 on XFS | No flushed write lost |
| The device under ext4 refuses writes | 3 | No flushed write lost. ext4 turned read-only, so a restart on the same mounting was not tested |

- Seven connections left 42 replies of 128 KiB in their sockets while an eighth read 900 MiB. All were right, with 4 GiB and with 256 MiB.
- Over 28 disks and 536 connections that hung up, and 14 that wrote until they were held and read no reply, the node stayed at 16 descriptors and 104 to 109 MiB between rounds.
  Its peak was 135 MiB, and c9dde53's 147 in 8 of those 14 rounds. Both include the vhost-user guest's pages, which the budget leaves out, and which were not measured apart.
- A node of bd3661c with 40 disks and 128 MiB, which now holds 8, was upgraded under a guest and a job. Every disk kept its writes. `--resume` and `--fresh` worked.
  A new disk exited 75, and so did `--fresh` with a further disk, which left the old one whole. With 39 disks copied at once the node peaked at 141 and 149 MiB, over its budget.
- 329 command lines were compared with c9dde53: help, completion, errors, variables and 14 config files. They differ in the new flags and reworded help,
  and `lab --help` heads its list "Commands:". A job of `run` has its caller's `GOMAXPROCS`, or none.
- Of 199 scripts for earlier bugs, 185 held at b2cdb73. Eleven assume what [one log](../one-log.md) changed. Three attach more disks than their budget now holds, and held with more `--memory`.
  A node peaked at 219 of 256 MiB with 24 busy disks, and at 496 of 576 with 64.

## Tests that the work changed

The tests of fetching ahead went with that mechanism. The others assert as much as before, under the new rules. The scripts of N420, N846 and N850 pass
with 8, 16 and 16 disks, where they had 200, 65 and 65: the cure is that the node refuses the rest.

Six scripts could no longer be set up with 128 MiB. They keep their disks, and have 192 MiB (N846, N850: exactly full) or 576 MiB (N540, N660, N666, N668: these test inodes).

## Tests that had failed once on busy cores

Only one failure's message was at hand, so the other causes are those that could be provoked. Competing processes alone provoked none of the origin's in 370 runs.
Stopping and continuing the test's process at random did.

| Test | Cause | Change |
|---|---|---|
| `TestAnOriginThatNeverMetADrainedHostDoesNotMissIt` | It replaced an origin once the other had heard of the drain, which may be before the log has it. 3 failures in about 45 runs with pauses | It waits for the log. None in about 50 |
| `TestAProposalThatConflictsIsSetAside` | It asked as a host that knows no farm. If the other origin takes over 150 ms, such a host gets the store's own image unconfirmed, as promise 7 says. Pausing that origin for 700 ms makes it fail | A host of the farm must never get that image, and a new one never confirmed. 8 of 8 pass with the pause |
| `TestWhatWorksWhileMembersAreAway` | A name attaches from the host's memory, so waiting for that did not show that the restarted origin listened. Found by reading | It waits until the member serves |
| `TestTheOnlyHolder` | Its deadline of 2 s needs processors. The worst read took 0.7 to 1.3 s in 8 runs on 16 cores under a load of 85, and 1.6 and 2.02 s on one core shared with eight busy loops | None. Promise 4 excepts such hosts, and CI gives this package cores of its own |
| `TestAnEmptyOriginWithNoPeersHeedsAHostOfSeveral` | Not found. About 700 runs gave one failure: its first publish found no majority in 4 s, in a process that was stopped for over nine tenths of the time | None |
