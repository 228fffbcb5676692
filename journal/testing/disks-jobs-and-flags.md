# Disks, jobs and flags

A test of the fixes that followed bd3661c, by a model that wrote none of them. It read the changed code, and then tried each suspicion on the
real program, with one origin, one node and QEMU 7.2.

## What broke, and is fixed

| Fault | Cause | Test |
|---|---|---|
| With `SWARMBOOT_TAG` set, `--commit-on-failure` moved that tag to the failed job's image | `run` held back only its own `--tag`, and its `commit` read the other sources | `TestNoSourceOfSettingsTagsAFailedJobsImage` |
| `detach --keep` during a job's commit exited 0, and `run` then deleted the disk | `run` took the keep for its own. It now compares the disk's `renewed` first, which leaves the time between two calls to the node | `TestADiskThatIsKeptDuringItsJobsCommitStays` |
| After an `attach --resume` that changed the time to live and then failed, the default `ttl` deleted the disk of a VM that was shut off | Undoing the resume turned the default into a chosen time | `TestADefaultTimeToLiveStaysOneWhenAResumeIsUndone` |
| A job passed whose guest a service manager was still starting | Only descendants were searched for the disk's name. The wider search runs only if the disk is unused, and took `run -- true` from 45 to 63 ms among 660 processes | `TestAJobWhoseGuestIsStillStartingElsewhereHasNotPassed` |
| `qemu -daemonize` passed under `unshare --pid --fork` with the outer `/proc` | Leftovers that could not be listed counted as none | `TestAJobThatCannotListItsProcessesDoesNotPassWithAGuestLeft` |
| A sound job failed if it had written much and left a busy helper | Compaction changed the overlay's size, which counted as a use | `TestCompactionIsNoUseOfAJobsDisk` |
| A sound `test.sh {uri}` failed if it left a busy subshell | A subshell has the script's arguments | `TestAJobPassesIfWhatItLeavesBehindIsDoneWithTheDisk` |
| `sudo -u swarmboot cargo run {uri}` kept its placeholder | The user's name and a later `run` passed for an inner job | `TestARunInsideARunGetsItsOwnDisk` |
| `run --to` with no commit, `gc --prefix` and `--keep-tagged` without `--keep-last`, `--min-origins` with `--store`, and `--socket-owner user:` were silently dropped | Nothing read them | `TestWhatCanBeMeantIsTaken` |
| `--background-rate 500000` and `--overlay-limit 1000000` exited 2 | One bound of 1 MiB served rates and sizes | The same |
| `--disk data=blank:20480` gave a disk of 20 KiB | The rule for units missed a size inside another value | The same |
| `export` wrote qcow2 as `x.raw` and raw as `x.qcow2`, files that `publish` refuses | The format won over the name | The same |

Two small faults were found by reading or in passing, and fixed with no test of their own: `run --origins none` did not reach its commit,
and an interrupted `export` exited 1 and not 75.

The case `in a loop` of `TestAJobThatLeavesAGuestBehindHasNotPassed` failed once. The code let such a job pass if its client was exiting at the
very last look, and no longer does. That cause is inferred: 112 such jobs on four busy cores all failed as they should, before the change and after.

## What is still open

- [X50](../bugs/X50-late-guest-of-job-passes.md) and [X51](../bugs/X51-guest-ended-by-its-container-passes.md): two jobs that pass without their guest.
- A job that never reads or writes its disk, has it among its arguments, and leaves a watchdog subshell, fails. It looks like `(sleep 5; qemu) &`.
- Three deletions follow the manual, and may still surprise. A `commit` counts as a use of a resumed disk even if it fails, so a plain `detach`
  then deletes that disk. So does a QEMU that opens the disk and then rejects another option. And `run --resume` of an attached disk deletes it at the
  end, even if the job never opened it. Counting only a write as a claim would end the first two, and leak the disks of guests that only read.
- `--check-settings` passes a few things that the command then refuses, such as `detach --ttl` without `--keep`.

## What held

- **Upgrade from bd3661c,** after TERM and after KILL, under a QEMU, three jobs, a resumed disk, and times to live that were typed, in the environment
  and the node's. Only the typed one expired, and after KILL it was 7 days late.
- **Resumed disks** stayed through a killed node, a second resume, a job that could not start, a full standard output, `detach --force` and expiry.
- **A container that restarted** with its node, guest and job, and a new `/dev/shm`: no `detach` and no time to live deleted a disk.
- **Folders that took no change** (`chattr +i`) and an ext4 with no blocks or inodes left, with kills of the node: no disk was lost that had been read, kept
  or resumed, or whose job had failed or could not commit.
- **`forget`** took a host that was emptied and stopped at once, and refused one with a kept disk or one attached just before its stop.
- **Guests left behind** by `-daemonize` (NBD, vhost-user, paused, read-only, and in a job with its own `/proc`), `setsid`, `nohup`, `qemu-nbd --fork`
  and `qemu-storage-daemon` failed their jobs. `ssh-agent`, a watchdog, a pipeline, process substitution and an unawaited `kill` passed.
- **Exports** of nine sparse images, from 512 bytes to 3 TiB with odd sizes and data across table bounds, and of a grown commit, matched by
  `qemu-img compare` in both formats. A full folder, a damaged store and a signal left no file. A reader's key changed nothing.
- **Empty and repeated settings** were refused from every source that was tried, and did not break commands that lack the flag.

Not tried: a reboot, key rotation, QEMU 10, and real libvirt, systemd or Docker.
