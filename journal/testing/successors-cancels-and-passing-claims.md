# A test of the fixes to jobs, a file's holder and publish's claims

The tester was a model. It read the fixes of N2520, X51, N100, N2360, X133, N2400, N2430, N2431 and N2500, and tried them as root on
Linux 7.3. It found no new bug. Each case ran once, unless a count is given.

## What held

| Fix | Tried |
|---|---|
| X133 | After a holder was replaced, the files and both processes went at `detach`, with `--keep` and `--force` too, at a `--ttl`, at TERM to the successor or to both, and at a job's end, TERM or KILL. They also went after kills while the node was down. A job checked 34,111 writes over 60 random kills, and 43,091 under a node of 0.5.0. |
| N100 | Six kinds of waiting command each got 5 of 5 signals to their group, and no second copy. Nine cancels of QEMU's group ended it with the signal's code. |
| N2360 | Under `nohup`, a job's daemon ended 124 ms after KILL to `run`. |
| X51 | 15 of 15 containers of `qemu -daemonize` failed, as did one on a second disk. Three kinds of container that wait for their daemon passed. |
| N2520 | Jobs with no verdict published nothing, and kept a resumed disk and one under `--keep-on-failure`. |
| N2431 | ext4 and XFS were written to and unmounted during the wait, with old pages in the device's cache. Both images equalled their devices, as did that of an exclusive writer that ended in time. Mounts and a writer that stayed were refused. |
| N2500 | A loop device that was detached while a process held it open still counted as a writer of its file. |
| N2400 | The second parts of six split overlays were refused. |
| N2430 | A copy with a further pause after 1, 5, 39 or 46 of its 64 MiB had no boot time. This ran in the node's test harness. |

## Changed tests

| Test | Verdict |
|---|---|
| `TestACopyOfTheDiskIsNoBoot`, now three tests | As strict together. The check for no profile at all runs without a timer. The test with a pause allows only a profile too short to be told from a boot. |
| The scripts of X172, N1727 and X133 that kill both of a file's processes | As strict. Only their set-up changed. |
| The open scripts of X51, N100, N2360 and N2400 | Each shows what is left of its bug, and its former case is tested as fixed. N2360's fixed case waits for the terminal, so the prompt that follows at once is still open. |

The five new scripts in `fixed` and the three changed ones each passed 10 of 10 runs, all eight at once on two cores, and 3 of 3 on one.
The new Go tests passed 10 of 10,
the node's with `-race`. Each open script showed its bug in 10 of 10 runs, except N2360's, which is marked for that and showed it in 5.

Two tests would still fail on a machine that stalls. N100's script sees a second signal if `run` stands still for a second, as
`TestEachSignalReachesTheCommandOnce` does. The test of a copy that pauses needs 5 MiB to be read within 11 s of the pause.

## Leads

- A copy that pauses for twelve quiet times, which is a minute by default, keeps its boot time while it is attached. It hands in no profile.
- If the node stays away until `run` has gone, a job with no verdict leaves a kept disk under `--commit-on-failure`, as it did before the fix.
  A retry with the same `--vm` exits 1, and names `--resume` and `--fresh`.
- `kill_both` kills the server's parent. That is the holder only until the holder has been replaced, which no script that calls it does.
- Not tried: a successor without root, a kernel before 6.9, and partitions of a loop device.
