# Testing the second fixes to the host's node and disks

I am a model. I read the changes from e6407e2 to 816bbd8 and tested builds from 4834cd8 to 816bbd8 as separate processes.
Each find repeated at least twice, still showed on 816bbd8, and passed with its trigger left out.

## Finds

| ID | What happens | Came with |
|---|---|---|
| N950 | `attach --resume` fails, and a kept disk that was read just before is deleted at once by its `--ttl`. | N822 |
| N951 | A node in a container gives a reconnecting guest the marker of a past reader. Its writes get EPERM, and no later guest can write. | N841 at a move; older otherwise |
| N952 | A barred process half-closes with a read pending. The guest's writes wait until the origin is back. | N849 |
| N953 | After a rollback, a process that has hung up is the writer again at the next start, for as long as it lives. | N841 |
| N954 | The host goes down during a resume of a disk with a `--ttl`, and the clean-up's plain `detach` deletes it. | A gap in N890 |

N954 was shown with a kill and a time namespace, not with a real power loss.

## Changes to existing tests

- `TestADisksTimeRunsFromItsLastUseOverRestarts` was wrong, since the folder's time follows the node's. The new one is as strict: it failed
  3 of 3 runs with the last use set to the start, and 3 of 3 with it forgotten.
- f6406fe: the old test took a slow caller for a storm. The new one is stricter.
- cd1ee03: both races were the tests' own. The warm test still fails if no cache was deleted. It no longer deletes one that is
  still filling, and the clean-up no longer notices a writer that outlives `Close`.
- f4ece43 only waits for the right moment, and asserts the same.
- 998b9ff (`Claim` in two mocks, `confine` in two tests), d88bc3e and bfa92d6 (more cases) are as strict or stricter.
- 8edb3d1 made `TestADisksTimeStartsAgainIfItsHostWentDownUnderTheNode` **weaker**. Equality no longer holds, but the new check has
  no lower bound, so a kill may shorten a disk's time by any amount. It should be at least an hour after the attach began.
- 8edb3d1's change to the model of a disk's life follows the new rule in the manual.

## What held

- Five guests wrote under a checker of each block, in five runs on ext4 and XFS. Three of the disks were unsynced, and two runs mixed in 352526e.
  There were 40 restarts, 22 pauses, 45 times with no space or inodes, and 3,587 connections closed with writes unanswered.
  After 392,600 acknowledged writes, none of 48,969 reads was wrong or failed, and no guest hung.
- N666: three guests with unchangeable folders kept their disks over four restarts. The disks expired afterwards, and `/dev/shm` was empty.
- N824 and N825: 40 waiting `warm --farm` commands all passed in 14 s. So did seven for different images while two of four hosts were drained.
- Four of the changed tests passed 6 of 6 runs each.

## Not tested

N723, N820, N821, N823, N826, N828 to N833, N840, N842, N843, N846, N848's sizes and N850. I read most of those changes. I used no vhost-user guest.

## Leads

- In both runs with rollbacks and a full disk, the host logged that a copy of its folder had used its ID. There was no copy.
  I did not check whether the old ID then holds back `gc`.
- N832's later start of a time to live is only in memory, so a restart just after a slow save may still expire the disk.
- N845 syncs a whole unsynced overlay inside one guest's write, which may take long for a large one.
- N849's wait is not metered, so `run` may report no trouble for it.
