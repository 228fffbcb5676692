# Testing the commands on a host

A model wrote this, and none of the code. It tested 9d9d585, and then the first fixes at d34031d.

## Finds

Each showed on real processes, and passed without its trigger. N640 to N646 no longer show at d34031d.

| ID | What went wrong | Seen | In 352526e |
|---|---|---|---|
| N640 | `warm --farm --wait` exited 0 while nobody held the share of a dead or draining host | 4 times | Yes |
| N641 | On a hung disk, an interrupted `drain --undo` cancelled a later drain | Twice | Its `drain` hangs |
| N642 | An origin that returned called a host `faulty` for an error long past | Twice | No |
| N643 | `drain --undo` during a warming made that exit 1 | Twice | Yes |
| N644 | With `nbd/` immutable, jobs exited 1 and the host had no problem | Twice | Yes |
| N645 | `status`, `/metrics` and `/healthz` failed once a guest hung up on a hung disk | Twice | Yes |
| N646 | A host that was put back and then died stayed `drained` on an origin that had been down | Twice | Yes |
| N647 | After a node's restart, `warm --farm --wait` gave up on a host that fetched 171 MiB in those ten minutes | Once | It has no limit |
| N648 | With no fault, `warm --farm --wait` exits 1 for 2 or 3 of 6 releases, as earlier ones fill the caches | 3 times | Yes |
| N649 | `run` misses a restart of under 50 ms, so a job that failed of it has no trouble | 3 times | Yes |

The counts include runs of 352526e. N648's cause was only read in the code. It showed with caches of 128 and 512 MiB, mostly with
hot sets of a quarter of the cache or more.

## The changed tests

| Test | Verdict |
|---|---|
| `TestANodeWithAWrongKeySaysSo` | As strict. The system was wrong (N465): the job would work on another host. It still wants one exact code, and the words |
| `packaging/alerts_test.yml` | The system was wrong (N471), and the old rule now fails. But it was weaker: it passed a rule that ignores older nodes, and one that fires for every newer node. 06a443c adds cases, which were not checked here |
| `TestTroubleOutlastsTheOrigin` | As strict as at first again. The test was wrong. A planted loss of the saved stall now fails it |

## The earlier leads

- `detached.json` is bounded. With an origin down it stayed at 359 KB from 1,200 to 2,400 VMs, and a detach took up to about 20 ms. It
  had 162 bytes 18 s after the origin returned.
- The dead host's share is N640.
- A member cannot `commit` a disk whose socket it gave to another user alone. The manual asks for the right to open the disk, so that is
  no bug. With the member's group it works, and other members are refused.

## What held

- The table of a disk's life: 2,147 commands under kills, pauses and key rotations, and 1,752 at d34031d, with none wrong.
- 400 signals, sent in six ways, each reached the command once (N330).
- 250 random mixes of `keep` and `discard` from four sources followed a model (N470).
- 18 warmings under deleted caches, restarts and drains, and 6 at d34031d, four of them beside a dead or draining host. Each time, 128
  reads then worked with no origin (N346).
- At d34031d: 20 rival commits took at most 0.5 s each (N311), a deleted control socket came back 4 times (N464), and 6 jobs that passed
  just before a kill were in no trouble (N478). The page loaded in Chromium, with the counts of `farm`.

## Leads

- A QEMU that gets EIO during a restart of under a second, and then reconnects, may fail its job with no trouble.
- The hot set's fetch counts as no progress of a warming, so a slow one may end the wait.
- Since N640's fix, a rack with many hosts down may fail a warming for lack of room.
- Only read, and not tried: N462, N463, N465, N467, N468, N471 to N474, N476, N477 and X14. Nor were alerts in a running Prometheus.
