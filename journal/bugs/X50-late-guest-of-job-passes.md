# X50: a job passes if its guest's starter is asleep at its end

## Who found it

The [tester of disks, jobs and flags](../testing/disks-jobs-and-flags.md). [A job's verdict](../job-verdicts.md) names it as a cost.

## How it showed

A script read its disk, left `(sleep 0.5; qemu ...) &` behind, and exited with 0. `run` ended the subshell after 0.1 s and exited with 0.

## Cause

A leftover that sleeps, and has no connection to the disk, looks the same whether it is a watchdog or will start a guest.

## Fix

None. Failing every job with a leftover would fail those with a watchdog or an agent. A longer wait only moves the limit, and every such job pays for it.

## Test

`test/known/x50-late-guest-of-job-passes.sh`.
