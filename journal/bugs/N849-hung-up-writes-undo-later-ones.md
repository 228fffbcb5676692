# N849: a closed connection's writes undid later ones

## Who found it

A model tester, working on the disks part.

## How it showed

The node stalled. A client closed its NBD connection with writes unanswered, connected again, repeated them, and then wrote and flushed
new bytes. The old connection's write landed afterwards. 352526e does the same. QEMU never hangs up by itself.

## Cause

A connection's input is served to its end after a hang-up, as NBD asks. Only another process waited for that. On vhost-user-blk a new
front end already waited for broken ones, but not for an NBD connection, and one that was already connected waited for none.

## Fix

Each write, trim or zeroing first waits until the disk's other connections that have hung up have no change left
(`internal/disk/device/departed.go`, and see [N1001](N1001-half-closed-writer-skips-the-wait.md)). That holds across both protocols. Connections that may not write do not count ([N952](N952-departed-reader-holds-up-writes.md)).

## Test

`TestAWriteLandsAfterThoseOfAConnectionThatHasHungUp`, whose five cases fail without the wait.

## Cost

One `poll` for each write and each other writable connection to the disk, so none for a guest with one connection. If the writer shuts
down only the sending side of one, with more requests than the node takes in at once, its other connections' writes wait until the last is taken in.

That was measured with reads of 256 KiB. It takes 16 whose replies the client leaves unread, or 17 that wait for a paused origin. The write is
answered within 40 ms of that connection's close. 352526e does not wait. No promise bounds a write's time, and only the writer can cause
this wait, or end it. Not waiting would let an unread write on that connection undo a later one, so the wait stays.

## What was tried or weighed

Waiting only when a client connects misses one that retries on a connection that it already has. Dropping a closed connection's input
breaks a client that says goodbye without waiting, and does not stop a write that has begun.
