# N99: a guest that was paused over a restart could hang for good

## Who found it

A model tester, working on the spec part.

## How it showed

QEMU 7.2 reconnects for a paused guest, but says nothing until `cont`. The node dropped that connection every 10 s, and a `cont`
in the second before QEMU was back hung the guest.

## Cause

NBD's deadline for a handshake also applied to the first message of vhost-user.

## Fix

Only NBD has the deadline.

QEMU's part is not fixed. A `cont` while the node is really down still hangs the guest. A tester also saw a guest that had been
paused over one restart hang at the next. The manual lists both.

## Test

`TestASilentFrontEndIsNotDropped`. It fails on 352526e.

## Cost

A silent process keeps one of its own disk's 64 connections, and counts as using the disk, for as long as it lives.
