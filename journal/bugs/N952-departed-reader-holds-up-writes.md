# N952: a departing connection's read held up a guest's writes

## Who found it

A model tester, who was given the fix of [N849](N849-hung-up-writes-undo-later-ones.md) to break.

## How it showed

A barred process asked for a read while the origin was paused, said goodbye, and shut down its sending side to await the reply.
The guest's writes waited until the origin was back. 352526e does not have it.

## Cause

N849's fix waited for all requests, of every connection that had hung up and had been offered a writable disk.

## Fix

A write does not wait for a connection that may not write. An NBD connection stops counting once its input has ended and its changes are made.

## Test

`TestAWriteWaitsForNoReadOfAConnectionThatHasSaidGoodbye`, which has a case for each half of the fix.

## Cost

Two atomic operations for each write over NBD.
