# N645: `status` and the metrics hung with the host's disk

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

Once a guest had hung up on a host whose disk hung, `status` hung, `/metrics` failed, and `/healthz` asked for a restart.

## Cause

The set of a disk's clients changed its markers under the lock that every description of the disk takes.

## Fix

The markers follow the set in order, outside the lock. Whoever changes the set still waits for them, so no process writes before it is
noted as the writer. Whoever only looks waits until 250 ms after the change.

## Test

`TestClientsCanBeListedWhileTheDiskHangs`.

## Cost

A goroutine for each change of a marker. If the node dies while its disk hangs, a process that was shown as gone may count again until
it exits.
