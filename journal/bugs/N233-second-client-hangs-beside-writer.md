# N233: a second client hung beside a live NBD writer

## Who found it

A model tester, working on the clients part.

## How it showed

`nbdinfo` got no handshake while a guest that had written was connected. The first fix of
[N226](N226-dead-writer-makes-next-guest-read-only.md) caused this, and no release has it.

## Cause

That fix watched the accepted connection, which the NBD server closes in favour of a duplicate. So every NBD writer seemed to have
hung up. Its test used a bare socket, and missed that.

## Fix

Each front end says whether its client has hung up, from the socket that it really uses.

## Test

`TestASecondProcessReadsBesideALiveWriter` and `TestAPassSeesItsClientHangUpAndNotBefore`.

## Cost

None.

## Tried or weighed, and dropped

A duplicate for the watcher would cost a descriptor for each connection.
