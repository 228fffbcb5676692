# N1805: a second restart hides a guest's failed writes

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

The node was away for longer than QEMU's `reconnect-delay`, and a write failed. It restarted once more before QEMU was back. `run
--commit` published the disk and exited 0. 0.5.0 has it too.

## Cause

The node compared the guest's delay with the last break alone.

## Fix

The ledger saves when the first awaited guest lost the node, and the wait is counted from then.

## Test

`test/known/fixed/n1805-*.sh` and `TestAGuestsWaitRunsFromTheFirstRestartThatItMissed`.

## Cost

A guest that makes no request between two restarts gets `cut_off` if they are further apart than its delay, which is ten minutes by
default.

## Tried or weighed, and dropped

Adding up the breaks would miss the time for which a running node refused the disk.
