# N1128: a killed vhost-user-blk hypervisor held its disk until a read ended

## Who found it

A model tester, working on the hosts part, with QEMU.

## How it showed

No origin answered, and QEMU got TERM and then KILL while its guest waited for a read. For a minute `detach` exited 75 and named the dead process.

## Cause

One message waited for the read, and the goroutine that reads the socket waited to hand on the next. So nothing saw the hang-up.

## Fix

While it waits, that goroutine asks the socket ten times a second.

## Test

`TestAHangUpIsNoticedWhileAQueueIsStopping`, which now sends three messages and not one.

## Cost

A timer for each control message. Requests do not pass there.
