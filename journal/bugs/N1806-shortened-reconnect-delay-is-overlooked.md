# N1806: a shortened `reconnect-delay` is overlooked

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

With `{drive},file.reconnect-delay=1`, a write failed during a restart. `run --commit` published the disk and exited 0. 0.5.0 has it
too.

## Cause

The node read the first delay in the argument, and QEMU takes the last.

## Fix

The shortest counts.

## Test

`test/known/fixed/n1806-*.sh` and `TestArgumentsShowWhetherAGuestWaits`.

## Cost

None.
