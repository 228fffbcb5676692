# Verdicts, commits, saves and unanswered reads in 0.7.0

A model that had not written these changes tried to make a bad job pass or commit, and a sound one fail. It used the real programs, QEMU 7.2 and
libvirt 9.0, on four cores of a busy machine. It also wrote the fixes, which nobody else has read.

## Finds

All five are fixed. Each was seen on the real programs first.

| ID | What happened | Fix |
|---|---|---|
| [N2823](../bugs/N2823-dead-files-disk-is-committed.md) | A plain `commit` published a disk whose `--file` had died under its guest, even one that `run --commit` had just refused | The node notes a server that dies while its file is open, and `run` reports what it finds |
| N2824 | Under `--resume`, an earlier tenant's writes counted as the job's use of its disk. So a job passed while its guest had yet to start | Only what has changed since the job got the disk counts. A restart of the node hides that for writes, and the job then passes as before |
| N2822 | With a node of 0.6.0, the new `run` passed a job whose child had inherited a connection. The old `run` failed it | Beside a leftover, any connection counts unless its process is exiting |
| N2820 | A restart of the node during the 2 s wait failed a sound job that had left a watchdog. The authors expected that only in the last second, but an outage carries any restart there | The wait starts again |
| N2821 | The new `--commit-on-failure` always failed with a node of 0.6.0 | The command sends `allow_incomplete` only after a refusal |

## What held

| Trial | Count |
|---|---|
| The node stopped or killed 0, 0.3 and 1.3 s into the wait, after the fixes. The first restart was an upgrade from 7247799c. Two sound jobs with watchdogs, a daemonized QEMU on each kind of socket and a loop of clients; two of the five in PID namespaces | 30 of 30 verdicts right |
| A job on `{file}` whose node restarts while the guest writes, or as it ends, with and without a PID namespace | 6 of 6 passed |
| 0.6.0's `run` with the new node: plain, both commits, a file, a watchdog and two kinds of guest left behind | 7 of 7 right |
| A guest left on a read-only socket, a read-only file, a mapping and a standalone run | 4 of 4 failed |
| Sound disks that N2823's fix might refuse, beside eight busy loops: an unmount straight after the close, a guest killed in mid-write, and a PID namespace | 48 of 48 committed |
| `rm`, `gc` and `drain` during a job under `--commit` | One job, whose image had the right bytes |
| 200 flushes by a plain job, and by a standalone one | 409 and 410 calls of `fdatasync` |
| Saves with gzip, xz and `--bypass-cache`, and over a stop and a kill of the node | 7 of 7 restored, and 2 of 2 earlier compressed ones refused |
| 26 domains started at once, each saved straight away | 24 of 24 restored. The node's memory allowed no more disks |
| A save straight after a start of 33 s, and after ordinary starts in the same `virsh` session | 5 of 5 restored |
| A read that is never answered, from QEMU on vhost-user-blk and from `dd` on a file, cached or direct | 3 of 3 in the job's trouble with their lengths. `farm` was asked about the last two, and listed them |
| The race detector, on the tests of `job`, `libvirt`, `node/clients` and `node/boot`, and on the program in the first row | No report |

## The two looks at arguments

Neither can go without losing a case that fails today. To the node, `run IMAGE -- true` is the same as a job whose guest a service manager has yet to
start. A QEMU that its container kills is the same as one that its script kills. Both looks can only fail a job. The first also fails an idle job
if an unrelated process has the path of its `--file` as an argument, and it names that process.

## Changed tests

- The history check lets a passed command exit 1 if its node ended after the guest's last dial. The test's process lives on, so the rule demands that of a
  guest that was cut off. The allowance is a little wider, since it also covers a guest that had hung up before the node ended, and does not read the reason. It
  excuses no pass. The allowance for 75 needs both 15 s and a fault on that host. Both stay.
- The test of a signal during the wait for the node was the only one in which `run` left its note of a pass. `TestOnlyAJobThatHasPassedLeavesANoteForANodeThatHasGone` now covers that.
- A host without `cat` no longer has a test that a signal to the group arrives once, because it now arrives twice. That promise is weaker, and the manual says so.
- The other changes to the tests of jobs and unsynced disks follow the new rules, and are as strict. Those of reads and saves were judged only from their descriptions.

## Not tried

A real ssh master, for want of a server; a booted Linux guest beyond the examples' tests; a real power loss; saves on a file server whose clock differs, which the
check of a file's time would refuse; any libvirt but 9.0; and the second signal that a slow clean-up gets, beyond its existing tests.
