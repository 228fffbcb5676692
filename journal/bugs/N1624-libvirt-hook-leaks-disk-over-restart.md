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

## A longer outage

If the node stayed down for over 15 s, the disk still stayed. The hook now leaves the note that a passed job leaves, under the disk's ID, and the node's
sweep then does a plain `detach`. A later attach changes the ID, and so voids the note. That costs one `lstat` a second for each idle disk that has a
`--socket`. `test/system/libvirt/stop-in-long-outage-deletes-disk.sh` fails without it.
