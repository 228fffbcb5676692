# X122: a watchdog fails a job that never uses its disk

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A job has its disk among its arguments, never opens it, leaves a watchdog subshell and exits 0. `run` exits 1.

## Cause

The subshell has the script's arguments, and so looks like a guest that has yet to start.

## Fix

None. [X50](X50-late-guest-of-job-passes.md#why-no-rule-is-right) shows that nothing tells the two apart. Passing this job would
pass every job whose only guest never ran.

## Test

`test/known/x122-*.sh` is expected to fail.

## Cost

None.
