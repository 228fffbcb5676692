# N1804: a job under `nohup` cannot ask on its terminal

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

A command that reads `/dev/tty`, as `sudo` and `ssh` do for a password, stops for ever under `nohup swarmboot run`. If HUP is ignored
and the input is a terminal, it cannot open `/dev/tty`. Both work in 0.5.0.

## Cause

The fix of [N1700](N1700-hangup-under-nohup-commits-half-built-disk.md) takes the command out of the terminal's foreground group.

## Fix

An idle process leads the command's group, so `run` sees the kernel stop that group. It then lends it the terminal for the rest of the job. If `run` is in the
background, it stops, so that the shell shows it and `fg` goes on. If no shell is left to do that, it ends the job.

The danger was that Ctrl-C would then miss `run`, and QEMU exits 0 on it. The idle process has such signals blocked, so they stay pending there. `run` fails the
job for them, and sends them on to its own group.

## Test

`test/known/fixed/n1804-*.sh`, which fails without the fix.

## Cost

A job under `nohup` that has a terminal has one more process. Once it has asked, a hang-up fails it, and the calling script cannot read the terminal until it ends.

## Weighed and dropped

| Design | Why not |
|---|---|
| Take the terminal back after a moment | A program that reads a password byte by byte would be stopped in the middle |
| Leave a job that starts in the foreground in its group, and fail it on a HUP | A lost connection would fail the jobs of `nohup ./build.sh`, which is what `nohup` is for |
| Always start a new session, so that the question fails at once | `sudo` would lose a ticket that it holds for that terminal |
| Block HUP in the command | Any program between it and QEMU may clear the mask |
