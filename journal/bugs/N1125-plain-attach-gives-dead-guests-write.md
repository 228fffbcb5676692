# N1125: a retry's plain attach got a killed guest's write

## Who found it

A model tester, working on the hosts.

## How it showed

The host's disk stalled under a guest's first write, and the guest was killed. The retry's plain `attach` exited 0 once the disk
answered, and its guest read that write. That breaks promise 3.

## Cause

Only the overlay was asked whether the disk had been written to, and it did not have the write yet.

## Fix

A disk counts as written to while a connection that has asked to write is open, and [while a writer that has gone has requests left](N1423-retry-gets-write-of-second-connection.md). The clients are asked before the overlay, so no write slips between the two.
`attach` first waits for a client that has gone and may have left its first write unread ([N1124](N1124-dead-guests-first-write-bars-next.md)).

## Test

`TestARetryIsNotGivenADiskWhoseFirstWriteIsUnderWay`, and N1124's for the wait.

## Cost

A plain `attach` also fails while a writer is connected whose every write has failed.

## Tried or weighed, and dropped

Counting every listed writer refused the disk of a process that had cut off half a write, and only read on another connection.
`TestAbruptDisconnectsLeakNothingAndLogNothing` showed that.

Asking again after the record is saved would miss a write that is slower than the record.
