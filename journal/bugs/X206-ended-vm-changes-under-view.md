# X206: an ended VM changes while a view reads it

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

Only by reading, and then in a unit test.

## Cause

A later report could move an ended VM's time back, in a record that views read without the lock.

## Fix

The record is replaced, and not changed.

Epoch 0 was only read: an origin draws it with a chance of one in 2^64. The `publish --warm` that did not end under drains was not tried.

## Cost

None.

## Test

`TestASnapshotsEndedVMsDoNotChange`.
