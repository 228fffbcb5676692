# N1001: a half-closed connection's write did not wait for a closed one's

## Who found it

A model tester, who was given the fix of [N849](N849-hung-up-writes-undo-later-ones.md) to break.

## How it showed

As N849, but on its new connection the client sent a write and its goodbye, shut down its sending side, and took the reply.
The old connection's write undid that one in 16 of 20 rounds. 352526e does the same.

## Cause

So that no two connections wait for each other, one that had hung up waited for none. That included one that still takes replies.

## Fix

Every write waits for the connections that are closed both ways. Those stop waiting themselves, since their sessions end.
Two that are both only half-closed are not ordered: their client can still take the replies of each.

## Test

`TestAHalfClosedConnectionsWriteLandsAfterThoseOfAClosedOne`.

## Cost

None.
