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

## The warming that did not end

Three new hosts were warm after 14 s. With one of them drained and put back every 3 to 5 s, none of four warmings ended in 40 s. There were two causes:

- Each drain began `leaverGrace`, 10 s, anew. That wait was only a guess at when the others would have heard. Now each host reports which hosts its share
  counts on, and the wait after a drain ends once all name those that are in service. It stays for a host that goes down, and beside hosts or origins of 0.5.0.
- A host that was drained when an order came needed a new order, which could find another host drained, and the third was the last. Such a host now starts on
  the order at its next check.

Letting only a host's first drain begin the wait was weighed, but drains that roll through a farm would still hold it up.
A warming still needs one moment at which every host holds its present share. That takes a second after a drain, and the time to fetch what has moved.
Steady jobs also hold placement back, for up to two minutes, as `Calm` means them to.

## Cost

A number in each order's report.

## Test

`TestASnapshotsEndedVMsDoNotChange`. For the warming, `test/known/fixed/x206-*.sh`, which failed before the fix,
`TestADrainHoldsUpAWarmingOnlyUntilAllHostsHaveAllowedForIt` and `TestAHostThatIsPutBackStartsOnAnOrderAtItsNextCheck`.
