# N1124: a dead guest's queued first write barred the next guest

## Who found it

A model tester, working on the hosts.

## How it showed

The node stalled. A guest sent reads and its first write, and was killed, and the next guest connected. When the node went on, the
dead guest became the writer, and every write of the live one got EPERM, in 10 of 10 rounds.

## Cause

[N226](N226-dead-writer-makes-next-guest-read-only.md)'s fix had a newcomer wait only for a departed client that was already the writer.

## Fix

It also waits for an open client whose connections are all closed, until their last requests are done.

## Test

`TestTheFirstWriteOfAClientThatHasGoneIsWaitedFor`.

## Cost

One `poll` for each open client when a new process connects, and about 2 ms if one has just gone. Reads and writes are not touched.

## Tried or weighed, and dropped

Waiting for a half-closed client too would let a reader that takes no replies keep every guest out, as in
[N952](N952-departed-reader-holds-up-writes.md). Refusing the dead client's write would break one that says goodbye without waiting.
