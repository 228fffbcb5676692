# N2900: a moment without kernel memory ended a guest's connection

## Who found it

A model, while it looked for the cause of [a test's unexplained failure](../one-harness.md#the-socket-that-ended). It could be shown only with an injected error.

## How it showed

After one ENOBUFS from the write of a reply, the node hung up on an NBD guest, and logged nothing.

## Cause

The writer took every error but EAGAIN for the client's leaving. Its own hang-up then ended the input, which is how a departure looks.

## Fix

After ENOBUFS or ENOMEM the writer tries again in 10 ms, much as the listener does since [N1184](N1184-control-socket-closes-without-memory.md). It ends when the socket does.

## Test

`reads/outlast-shortage-of-socket-memory`, which is wrong on 0.6.0.

## Cost

No write that succeeds does any more work, so nothing was timed.
