# X206: an ended VM changes while a view reads it

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

Only by reading, and then in a unit test.

## Cause

A later report could move an ended VM's time back, in a record that views read without the lock.

## Fix

The record is replaced, and not changed.

Epoch 0 was only read: an origin draws it with a chance of one in 2^64.

The warming that does not end is real, and still open: `test/known/x206-*.sh`. Three new hosts were warm after 14 s. With one of them drained and put back
every 3 to 5 s, none of four warmings ended in 40 s. The cause was not traced, and no fix was tried, for lack of time. Each drain changes every host's
share, and `leaverGrace` is a suspect. Steady jobs also hold placement back, for up to two minutes, as `Calm` means them to.

## Cost

None.

## Test

`TestASnapshotsEndedVMsDoNotChange`.
