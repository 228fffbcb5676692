# X51: a job passes if its own container kills its guest

## Who found it

The [tester of disks, jobs and flags](../testing/disks-jobs-and-flags.md).

## How it showed

`run rc1 -- unshare --pid --fork qemu -daemonize -drive {drive}` exited with 0 after 0.1 s. Any container that runs `qemu -daemonize` as its first process does the same.

## Cause

When the first process of a PID namespace exits, the kernel kills the rest before that exit is reported. So the guest has gone when `run` looks.

## Fix

None. The node sees a connection that closed without a farewell, but so it does in a sound job that ends with `kill -KILL $qemu`.

## Test

`test/known/x51-guest-ended-by-its-container-passes.sh`.

## Tried or weighed, and dropped

The node could ask, as a connection breaks, whether the first process of the client's PID namespace is exiting. But it sees the
break only some time after the kill. A sound container that kills its guest, waits for it and exits would then fail whenever the
node was slow. The guest's exit status says only KILL, and not who sent it.

A prototype of that rule, a server that looked the moment a connection broke, blamed all of 40 broken jobs. But it also blamed 27 of 40 sound
ones, and 38 if it was 5 ms late. So it was dropped.
