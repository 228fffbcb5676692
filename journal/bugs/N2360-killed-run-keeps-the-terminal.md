# N2360: a killed `run` does not give the terminal back

## Who found it

A model that tested N1804's fix saw it once, and another wrote its script.

## How it showed

A script under `nohup` started a job that asked on the terminal, and then sent `run` KILL. The script was stopped at its own next prompt.

## Cause

`run` lends the terminal to its command's group, and only `run` took it back.

## Fix

The keeper is in the terminal's session, and now takes the terminal back when `run` has gone. Under `nohup` the guard waits for that, unless
the keeper is stopped. The keeper leaves the terminal alone if its group's leader has gone, since a shell is then taking it.

A prompt that follows the kill at once can still stop the script. The kernel wakes the keeper and the script for the same event,
and nothing makes the script wait. On three shared cores, a prompt by `head` was stopped in 1 of 20 runs, and one by the shell's own `read` in 12 of 20.

## Test

`test/known/fixed/n2360-*.sh`, which fails without the fix. `test/known/n2360-*.sh` shows the rest.

## Cost

Under `nohup`, a killed `run`'s job can outlive it by 5 s more if its keeper gets no processor.

## Weighed and dropped

A keeper that traced `run` would hold its exit back from the script. But it would have to handle each of `run`'s stops, and many hosts forbid tracing.
A terminal of the job's own needs a new session, which [loses `sudo`'s ticket](N1804-job-under-nohup-loses-its-terminal.md).
