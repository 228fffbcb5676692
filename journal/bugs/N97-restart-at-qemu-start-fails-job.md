# N97: a restart just as QEMU started failed the job

## Who found it

A model tester, working on the jobs part.

## How it showed

Without systemd, a restart of 1 s between the attach and QEMU's first connection made QEMU exit 1.

## Cause

`reconnect-delay` applies only once QEMU has connected.

## Fix

The `qemu` and `blockdev` forms set `open-timeout` to 20 s.

## Test

`TestQEMUWaitsAtItsStartForARestartingNode`.

## Cost

Those forms need QEMU 7.0, and a QEMU that is given a deleted disk fails after 20 s, not at once. libvirt's XML has no such
setting, so that form still relies on systemd's holding the socket.
