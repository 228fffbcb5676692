# N1801: a failed job lets the default time to live delete a VM's disk

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

`run --resume --keep-on-failure -- false` on a VM that was shut off left its disk kept, and the node's `ttl` then deleted it. So did a
commit that failed. 0.5.0 has it too.

## Cause

A default spares an attached disk that a guest has used, but no kept one. The job left the number as it was, and changed the state.

## Fix

If a job that wrote nothing leaves such a disk kept, and it has earlier writes, it gets no time to live.

## Test

`test/known/fixed/n1801-*.sh` and `TestADisksLifeFollowsTheModel`.

## Cost

That disk stays until it is discarded or given a `--ttl`. If the job wrote, the default applies as to any kept disk.

## Tried or weighed, and dropped

Leaving the disk attached would break `--keep-on-failure`, and the clean-up's plain `detach` would then delete it.
