# N1624: a domain that stops during the node's restart leaves its disk

## Who found it

A model tester of jobs.

## How it showed

The disk stayed for ever, so `drain` never ended, and no other domain with that socket started.

## Cause

The hook called `detach` once, and libvirt ignores a failure of its `release` step.

## Fix

The hook's `attach` and `detach` wait for a restarting node as `run` does, with the same code.

## Cost

While the node is down, starting or stopping such a domain takes 15 s longer.

## Test

`test/known/fixed/n1624-*.sh`.

## Still open

If the node stays down for over 15 s, the disk stays until that domain starts again or somebody detaches it. The hook could leave a note for the node's next run, as a job that has passed does. That was not built. `test/known/n1624-*.sh` shows it.
