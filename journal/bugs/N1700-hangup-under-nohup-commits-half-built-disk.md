# N1700: a HUP under `nohup` ends the guest, and the job passes

## Who found it

A model tester, who checked a record of clients' requests against the promises.

## How it showed

QEMU catches HUP even if it was ignored, and exits 0. `nohup swarmboot run --commit` published the half-built disk after a logout.

## Cause

`run` ignored the signal, and the command was in its process group.

## Fix

If HUP is ignored, the command gets a group of its own, so the guest runs on as the user meant. The keeper passes other signals that
its group got to that whole group.

## Test

`test/known/fixed/n1700-*.sh`.

## Cost

Ctrl-Z does not stop such a job, unless it [has asked on the terminal](N1804-job-under-nohup-loses-its-terminal.md).

## Tried or weighed, and dropped

Failing every job whose group got a HUP would fail the sound jobs that `nohup` exists to protect.
