# N1423: a retry got the write that a dead guest had left on its second connection

## Who found it

A model tester, who was given the fix of [N1125](N1125-plain-attach-gives-dead-guests-write.md) to break.

## How it showed

The node was paused. A guest was killed with half a write on one connection, and a whole one queued behind reads on another. The retry's plain `attach` exited 0,
and its guest read that write, in 15 of 30 rounds.

## Cause

The half write made the guest the writer, so `attach` no longer waited for it. But no connection that had asked to write was left.

## Fix

A writer that has closed every connection counts as writing until the node has finished with them.

## Test

`TestAWriterThatHasGoneMayHaveLeftAWriteOnAnyConnection` fails without the fix. The finder's script then had no such round in 40.

## Cost

For that moment, a plain `attach` also fails if none of those writes lands.
