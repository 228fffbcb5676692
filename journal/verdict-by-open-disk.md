# A job is judged by who has its disk open

[The first verdict](job-verdicts.md) told a job's guest from an onlooker by its age, and a guest on its way from a watchdog by its arguments,
by whether it had called `exec`, and by whether its threads slept. Each guess was wrong somewhere:

- A guest whose process was older than the job counted as an onlooker, so the job passed and its disk was deleted under the guest (X121).
  Ages have a grain of 10 ms, so the script for a guest that starts with the job showed this in only 4 runs of 12.
- A watchdog failed or passed an idle job according to whether the script had the disk among its arguments (X122).
- With the node away, a job passed on a list of clients that could be a second old.

## The rule

The node lists the clients that have the disk open and may write, and the file's server says whether the file is open. Any of those fails
the job, so the verdict compares no PIDs and is the same in a container. In three cases that does not decide, and the job fails with the reason:

| Case | Why it is undecided |
|---|---|
| The command left a process, and the disk has a reader or was used in the last second | That process may be a loop of brief clients |
| Nothing has used the disk, and the command left a process, or some process names the disk | A guest may be on its way |
| The node does not answer for 15 s | Nobody else knows the clients. `run` exits 75 |

X121's script now held in 14 runs of 14. `internal/cli/leftovers.go` has gone, with the tests of age, sleep and `exec`, and the separate path for containers.

## Cases that conflicted

| One case | The other | Outcome |
|---|---|---|
| X122: an idle job with a watchdog should pass | An idle job whose background script will start the guest must fail | They differ only in intent, so both fail. X122 is closed by that rule, and not by passing its job |
| A job passed while its node was away | In a container it exited 75 (N2262) | Both exit 75 |
| Three tests stayed connected to a job's disk, and expected it to pass | X121 | They were instances of X121, and now hang up first |

## Options that lost

| Option | Verdict |
|---|---|
| Fail every job that leaves a process | Would close X50, and fail sound jobs that leave an ssh master or a watchdog |
| Fail every job whose disk was never used | Needs no look at arguments, and breaks `run IMAGE -- true` and every job that skips its test |
| Look at no arguments at all | Passes a job whose guest a service manager has yet to start, which 0.6.0 failed. So one look remains: only for a disk that nothing has used, with no test of age, and it can only fail a job |
| Fail a job whose writer hung up without a goodbye | Would close X51, and fail every script that ends with `kill -9 $qemu` |

These were judged from the existing tests, and not built. X50 and X51 stay as a stated limit: the command itself exits 0, and nothing has the disk open.

## Cancels

The keeper holds back a signal that seems to have gone to the whole process group. A sender that picks every process but the command looks the same, and that
cancel was lost (N100). 0.6.0 narrowed this by reading the command's handlers, its system call, its count of sleeps and the name of its program. A busy script
still ran on for ever.

Now a command that still runs 5 s after a cancel was held back gets it then, and all of those guesses have gone.

| Option | Verdict |
|---|---|
| Pass every signal on | One Ctrl-C arrives as two, which many programs take as an order to skip their clean-up |
| Drop the idle `cat`, and rely on the keeper and the 5 s | `kill -USR1 $(pidof swarmboot)` would be lost, since only a cancel can safely be repeated. So it stays, under the name *bystander* |
| Assemble an idle ELF program in memory where there is no `cat` | Deleted. Such a host holds nothing back, so a signal to the group arrives twice there |

## What it costs

From `bench/jobs.sh`, in three alternating runs on four cores of a busy machine, in seconds:

| Work | 7247799c | Now |
|---|---|---|
| A job that reads once and leaves a `sleep` | 0.32, 0.30, 0.28 | 2.12, 2.18, 2.11 |
| 20 jobs of `true`, which also pay for [syncing](every-disk-is-synced.md) | 1.29, 0.99, 1.14 | 1.33, 1.15, 1.19 |

A clean-up that takes over 5 s after a signal to the group gets a second signal. A long-lived client that a restart of the node has cut off counts
as a guest until it reconnects or exits. And a job that ends during an outage of over 15 s must be run again.

## The history check

`-run RulesOfJobs` stages a plain job through a loss of all unsynced writes, a job that leaves the test's own process on its disk, and plain commits
of a sound disk, an overfilled one and one whose folder was put back. It passes here. The changes of e8130120 to `test/history`, applied to a
checkout of 7247799c, failed all three scenes there:

- `run exited with 0 ...; a guest was left: true`
- `sector 0 holds old data ..., in spite of the write`. The staged power loss keeps the boot ID and the mounting. After a real one, 0.6.0 refused the disk.
- `the command published a disk that had failed its guest`, for the overfilled disk and for the one that was put back.

The random run's guests live in the test's process, which outlives their jobs. So the check allows exit 1 for a passed command only if the node ended
after that guest's last connection began and `run` names a guest as its reason, and 75 only after 15 s with a fault on that host.
