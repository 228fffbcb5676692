# X51: a job passes if its own container kills its guest

## Who found it

The [tester of disks, jobs and flags](../testing/disks-jobs-and-flags.md).

## How it showed

`run rc1 -- unshare --pid --fork qemu -daemonize -drive {drive}` exited with 0 after 0.1 s. Any container that runs `qemu -daemonize` as its first process does the same.

## Cause

When the first process of a PID namespace exits, the kernel kills the rest before that exit is reported. So the guest has gone when `run` looks.

## Fix

The end of the connection says nothing, since it also closes without a farewell in a sound job that ends with `kill -KILL $qemu`.
So the node judges at its start, while the guest waits for the handshake. If the client is a QEMU with `-daemonize`, and a fork of its
PID namespace's first process with the same arguments, that process will exit as soon as the guest has started. No sound job has such a guest.
The disk then reports it as `doomed`, and `run` fails the job. That also holds for a container that a script or a daemon starts.

It stays open if the first process is a script or a small init that starts QEMU. It also does for a guest on a `--file`, whose client
is the file's server, and if the node restarts before the job's end, since the note is only in memory.

For a script, no rule is right. Take `qemu -daemonize; exit` and `qemu -daemonize; kill $qemu; exit` in a container. The second is
the usual clean-up, which passes outside one. In both the guest can die of the container's KILL before it has run again, so its socket
and its exit status are the same.

## Test

`test/known/fixed/x51-*.sh`, which fails without the fix. `test/known/x51-*.sh` shows the rest.

## Cost

One more read of `/proc` for each connection to a job's disk, and a few for a client that is a fork.

## Tried or weighed, and dropped

The node could ask, as a connection breaks, whether the first process of the client's PID namespace is exiting. But it sees the
break only some time after the kill. A sound container that kills its guest, waits for it and exits would then fail whenever the
node was slow. The guest's exit status says only KILL, and not who sent it.

A prototype of that rule, a server that looked the moment a connection broke, blamed all of 40 broken jobs. But it also blamed 27 of 40 sound
ones, and 38 if it was 5 ms late. So it was dropped.
