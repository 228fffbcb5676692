# N1804: a job under `nohup` cannot ask on its terminal

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

A command that reads `/dev/tty`, as `sudo` and `ssh` do for a password, stops for ever under `nohup swarmboot run`. If HUP is ignored
and the input is a terminal, it cannot open `/dev/tty`. Both work in 0.5.0.

## Cause

The fix of [N1700](N1700-hangup-under-nohup-commits-half-built-disk.md) takes the command out of the terminal's foreground group.

## Fix

None: it is open. Only the foreground group may read the terminal, and that group gets the HUP on which QEMU exits 0. The designs below
were weighed, and none was built.

## Test

`test/known/n1804-*.sh` is expected to fail.

## Cost

Such a job needs its credentials before it starts.

## Tried or weighed, and dropped

| Design | Why not |
|---|---|
| Hand the terminal over when the command stops for it | Ctrl-C would then miss `run`. QEMU exits 0 on it, and the half-built disk would be published |
| Leave a job that starts in the foreground in its group, and fail it on a HUP | A lost connection would fail the jobs of `nohup ./build.sh`, which is what `nohup` is for |
| Always start a new session, so that the question fails at once | `sudo` would lose a ticket that it holds for that terminal |
| Block HUP in the command | Any program between it and QEMU may clear the mask |
