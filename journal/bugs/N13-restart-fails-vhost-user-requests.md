# N13: a restart gave a busy vhost-user-blk guest I/O errors

## Who found it

A model tester, working on the disks part.

## How it showed

In 13 of 20 ordinary restarts, a guest with deep queues got errors for requests that the next node should have repeated.

## Cause

A request that waits for memory gives up when the server's context ends. The front end withholds errors once the session's context
has ended, which comes a moment later.

## Fix

`Reserve` ends the session before it reports that it has given up, so no front end can see the one without the other.

## Test

`TestARequestThatTheServersEndCutsShortFindsItsSessionEnded` holds that moment open.
`TestRestartsFailNoRequestInALinuxGuestsDeepQueues` restarts the node eight times under a Linux guest with queues of 1,024, and
failed four runs of four on 352526e.

## Cost

None.

## What was tried or weighed

With QEMU's default queues and requests of 500 KiB, the Linux guest saw no error in 32 restarts of 352526e. The moment lasts as
long as waking the waiters takes, so the test needs many of them.
