# A job's processes end with it

At efbb8a3, `run` signalled only its command, and relied on the kernel's parent-death signal for SIGKILL. Three faults followed,
each reproduced with QEMU 7.2:

- A QEMU that a script had started outlived a cancelled `run`, with its disk deleted. The parent-death signal reaches one child
  only, and the kernel clears it when that child changes its user.
- With standard input redirected, Ctrl-C reached the command twice. So did any signal that was sent to the process group.
- QEMU exits with 0 on SIGTERM, so a job that had timed out counted as a success.

## Who ends the processes

| Option | Verdict |
|---|---|
| Kill the job's process group | Misses whatever calls `setsid`, such as `qemu -daemonize`, and nobody is left to do it after SIGKILL |
| The node kills them | It runs as its own user, and may be down |
| A PID namespace | The kernel does all the work, but it needs root or a user namespace. The first breaks PID files, and the second breaks `sudo` |
| A cgroup for each job | Exact, but only where one is delegated, and still needs somebody to write `cgroup.kill` |
| A keeper process that adopts the job's orphans | Chosen. It needs no privilege, and learns of SIGKILL when its socket to `run` closes |

[An earlier entry](disks-that-end.md) turned down a watchdog, since CI kills a whole process group. So a second helper, the guard,
stands between `run` and the keeper, in a session of its own ([N102](bugs/N102-killed-tree-leaves-guest.md)). Whoever kills a whole
cgroup kills the job too. If both helpers are killed, `run` inherits the job and ends it. The keeper's name and arguments say nothing of Swarmboot or the job,
so a `pkill` that is aimed at either misses it.

The keeper reads `/proc` only if `wait4` says that a child is left, so a tidy job pays for no scan. It does pay for starting
this program a second time: `run -- true` takes 36 ms where efbb8a3 took 27 (medians of five runs of 40, on an idle machine).

Without root, the kernel refuses a signal to a process that has become another user, as through `sudo`. The owner of a cgroup may
still kill all that is in it, so the keeper then moves the process to a new cgroup below its own. That works under `Delegate=yes`
and `systemd-run --user`. Anywhere else an unprivileged process has no means at all, and the keeper names the survivor.

## Each signal once

`run` cannot tell a signal for itself from one for its group: `siginfo` is the same for both.

| Option | Verdict |
|---|---|
| Guess from the terminal | What efbb8a3 did. It says nothing about `kill -TERM -PGID`, which is how CI cancels |
| Give the command its own group, and pass everything on | Then `run` must also hand over the terminal, as a shell does. A script that calls `run` in a loop no longer sees Ctrl-C, a pager after a pipe loses the keyboard, and SIGSTOP to the group misses the guest |
| A witness in the group that reports its signals | Its report may come late on a busy host, and then the command gets a second copy |
| A witness that has the signals blocked | Chosen at first, as `/bin/cat`. A pending signal has no age, and the witness was `run`'s child, so it [lost signals](bugs/N100-signal-to-children-swallows-cancel.md) |
| The keeper stays in the group, and is its own witness | It sends no report: it looks at its own signals when `run`'s order comes, after making the kernel deliver any that are pending. But [whoever picks `run` by its program picks the keeper too](bugs/N330-term-by-program-never-reaches-job.md) |
| Both of the last two must have had the signal | Chosen. No usual way to pick processes gets both and leaves out the command |

`run` waits 50 ms before it sends its order, since `timeout` and systemd signal the processes one by one. A command that has left
the group gets every signal from the keeper.

The keeper also closes a race: on Ctrl-C, QEMU can exit with 0 before `run`'s own handler has run.

## Restarting a crashed daemon

Go ends a panic with exit code 2, which the units took for a wrong flag, and did not restart.

| Option | Verdict |
|---|---|
| Another code for a wrong flag | Breaks scripts that follow the manual |
| `GOTRACEBACK=crash`, which ends with SIGABRT | Writes a core file of gigabytes, with guests' data in it, while they wait |
| Restart after any exit | Chosen. A wrong config file now fills the log with one line a restart, and the daemon comes up once it is mended |
