# N1503: a guest that lost its node is no trouble

## Who found it

A model tester, working on the jobs part.

## How it showed

The node restarted under a QEMU with the plain URI, whose later writes failed. `run --commit --tag` published the half-written disk
and exited 0.

## Cause

Those writes failed inside QEMU, so the node never saw them. `run` asked whether the guest had come back only if the job failed.

## Fix

A starting node puts every client that it finds in [the ledger](../disk-ledger.md) as awaited. That is the trouble `cut_off`, unless
the client comes back and its arguments show that it held its requests for long enough.

## Test

`TestAGuestThatLostItsNodeIsTroubleUnlessItWaited`, `TestAGuestThatDoesNotWaitForItsNodeIsInTrouble` and
`test/known/fixed/n1503-*.sh`.

## Cost

After a restart, `--commit` also refuses a sound disk whose guest never needed it again, or got its reconnect option from a file or
a monitor. The disk is kept, and `commit` publishes it. The node syncs one small file for each disk in use as it starts.
