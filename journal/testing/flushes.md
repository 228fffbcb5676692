# Testing the WAL, and a file's write-backs

The tester was a model. It read and tried [one-sync](../one-sync.md), vhost-user-blk in the pool ([round-trips](../round-trips.md)),
[how-a-file-ends](../how-a-file-ends.md) and [idle-jobs](../idle-jobs.md), on four cores of a very busy machine with Linux 7.3.

## Three wrong answers of a file

Six threads each owned every sixth sector of twelve pages. At random they stored through a mapping, wrote directly (with and without AIO), wrote
through the cache, punched holes, started write-backs, and checked their own sectors. 7247799c undid zeroings, direct writes and buffered writes alike.

| Bug | What happened | Before | After |
|---|---|---|---|
| N3260 | A mapping's write-back undid a zeroing of another part of its page | 9 in 74,000 steps; 156 of the test's 500 zeroings | 0 in 195,000 steps |
| N3261 | A buffered write counted as a fill of its whole page, so a write-back could undo a direct write | 1 in 55,000 | 0 in 174,000 |
| N3262 | A buffered write is undone beside asynchronous direct writes and stores | About 1 in 60,000 | [Fixed later](../how-a-file-ends.md#n3262-a-buffered-write-lost-its-page) |

A zeroing now counts as a direct write, to the byte. So on a file that has cached pages, each zeroing also waits for the dropper. That cost was not measured.
The cause of N3261 comes from reading the code, and a unit test holds the rule. One wrong answer is too few to prove it.

N3262 was not seen without stores (219,000 steps), without direct writes (159,000), or on ext4 (64,000). The likely cause is that the end of a direct write drops a page into which a
buffered write has been copied, and a reader fills it again before the node has that write. A script with only those three parties did not show it, so that is unproven.
**Another guess was wrong:** having a buffered write wait for the earlier write-backs of its pages changed nothing. A drop after each buffered write to a page that has had a direct one was not built.

None of the wrong answers that were printed was a lost store, and every wrong answer since the fixes was printed.

## Flushes of 128 KiB

The WAL was made a page at a time, so such a flush covered 33 folios. It is now made in steps of 64 KiB. Three nodes ran side by side on ext4, and fio took turns of 0.7 s on each,
with `--fsync=1` at depth 1. These are writes a second:

| Size | Turns | 7247799c | Folios of 4 KiB | **Of 64 KiB** |
|---|---|---|---|---|
| 128 KiB | 15 | 1,061 (559 to 1,601) | 929 (627 to 1,361) | **1,073** (619 to 2,057) |
| 4 KiB | 7 | 2,541 (2,310 to 3,157) | 3,825 (3,488 to 4,525) | **3,797** (3,655 to 4,148) |

That is 1.01 of 7247799c, from 0.88. The machine's speed drifted by more than the builds differ, and no quiet machine was used. The gain needs a file system with large folios.

Throwaway patches had five runs each in two earlier sittings. These are their medians at 128 KiB, as parts of 7247799c's:

| Design | First sitting | Second |
|---|---|---|
| As it was | 0.79 | 0.81 |
| Past the WAL, with zeros ahead of the log | 0.75 | |
| A WAL of 4 MiB | 0.81 | |
| Starting the log's writeback before, beside or after the WAL's sync | 0.83, 0.80, 0.84 | |
| **Folios of 64 KiB** | 0.86 | 1.01 |
| Those, and the log's writeback after the sync | 1.00 | 0.89 |
| Folios of 256 KiB; of 1 MiB | | 0.86; 0.89 |

## What held

- **No flushed sector was lost or went back in 75 rounds,** 25 each on ext4, XFS and Btrfs. A guest wrote, zeroed and flushed at random over 8 MiB, so the log was compacted. Each round ended with one of these:
  a shutdown of the file system without its journal, the same with two more during the node's start, the same with the file system then filled, a kill, a kill and a copy of the data folder, or a stop and a start of 7247799c.
  The first round on each went from a killed 7247799c to this build. The checker was not tried on a planted fault.
- Once, on a full Btrfs, the disk was refused for lack of room, and it opened whole once there was some. A guest may use only 512 KiB of the reserve, and a restore can need 1 MiB.
- The mark's second form is versioned and documented, and the changelog says how to go back.
- Without root, twelve files were written, unmounted at once and committed. Six of the unmounts were lazy, and none of the others found its file busy.
- A job told of a paused node and of a deleted disk, and said nothing of a quick restart.
- The tests that changed with the WAL are as strict as before. They lost only what named the zeros and the guesser.

## Not tried

A failed write-back on a real device, a power loss that reorders a device's writes, `commit` and `keep` after a power loss, and a guest that stays connected through an upgrade.
For vhost-user-blk, reading the code found no lost kick, and only the existing tests were run.
