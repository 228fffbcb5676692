# Breaking the fixes of jobs and their disks

A model read the changes behind [the disks' ledger](../disk-ledger.md), a job's hold and the watermark. It then ran the real programs
for about a quarter of an hour, with QEMU 7.2. Disks as files were left out.

## Finds

Each has a file in [bugs](../bugs), with its cause and its script.

| ID | Promise | What happened | In 0.5.0 | Now |
|---|---|---|---|---|
| N1800 | A resume with no write never shortens a disk's life | A failed commit, a keep or a forced detach left the job's short `--ttl` | Yes | Fixed |
| N1801 | `run --resume` never deletes a disk | A failed job left a VM's disk kept, and the default `ttl` deleted it | Yes | Fixed |
| N1802 | `--commit` refuses a disk that was in trouble | It published one that had broken under 0.5.0 | Yes | Fixed |
| N1805 | The same | A second restart hid failed writes | Yes | Fixed |
| N1806 | The same | A second `reconnect-delay` hid failed writes | Yes | Fixed |
| N1803 | A guest that waits is not `cut_off` | One behind `--socket` was, and its sound disk was refused | No | Fixed |
| N1804 | A job can use its terminal | Under `nohup` it stops for ever when it asks there. Give it its credentials first | No | Open |

## What held

- Four loops of `run --commit` went through 6 stops and 6 kills of the node. Of 41 jobs that got a disk, 37 published, and 4 exited 75
  with their disks kept, since the node went during the commit. None was called broken.
- Two jobs of 0.5.0 ran through an upgrade of the node. The one with `{drive}` published, and the one with `{uri}` was refused.
- Against a 0.5.0 node, today's `run` works, and `run --commit` exits 75 with a clear message.
- `--commit` refused a job whose second process was denied a write, and one whose writer's marker could not be made.
- A guest that was idle from before a restart until its exit was published. A standalone job kept its disk while it handled a HUP.

## The tests that the fixes replaced

| Test | Verdict |
|---|---|
| `TestAResumedDiskStartsWithoutTrouble` | It asserted X123. The new one is as strict: all three kinds must be `earlier` |
| `TestAResumedDiskThatNoProcessHasUsedIsKeptAgain`, `TestOnlyAJobThatStartedEndsTheDiskThatItResumed`, its twin in e2e, and `TestFilesFollowTheTableOfADisksLife` | They asserted X110. The new ones still tell a started job from one that never began, and have more cases |
| The model of a disk's life | Rightly changed, but it shared N1800 and N1801 with the code |
| `TestAJobIsJudgedByTheUsersOfItsFile`, and the history's `--discard` | Only clean-up. The history no longer checks that a plain `detach` deletes a resumed disk that was written to; a node test does |
| The history's filter of `commit`'s warning | Right. It removes that one line |
| `TestAGuestThatOutlivesItsFileSystemDoesNotGetTheDiskBack` | It asserted N806. It now covers only a node with no watermark; the overlay's test and the scripts of X102 and N1722 cover the usual one |
| `TestAnUpgradeUnderGuests` | Right: 75 is the fix of N1650, and the message is still checked |
| The script of X121 | Right. Its guest was older than the job, and such a process counts outside a container no more than inside |
| The script of N1700 | Right. The old one needed the guest to die, and the new one also checks that TERM still cancels |

No fix is faked. No promise became weaker, but the changelog left out what N1700 costs.

## Leads

- 3 of the 37 jobs above published, exited 0 and left their disks kept. Probably `run` still counted as a client that the restart had
  cut off, so its own release was refused. One attempt to force that failed.
- A reader that a restart cuts off gives an attached disk `cut_off` for good, even a read-only one. From the code, so would a plain `commit`.
- A disk that was resumed and written to under 0.5.0 is kept by a plain `detach` after the upgrade, unless it has been written to again.
- A write past the disk's end fails and is no trouble. Only a client that ignores the size sends one.
- From the code: a 0.5.0 `run` can still miss a failure in the last moment before the upgrade, as in N1505.
- No new case was tried for the fixes of N1501, N1508, X171, N1603, N1509, X102, N806, N1722, X121, N1626, N1650, X200, N1705 and N1741.
