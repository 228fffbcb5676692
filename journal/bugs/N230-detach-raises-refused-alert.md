# N230: a disk on its way out was called refused

## Who found it

A model tester, working on the clients part.

## How it showed

While a sound disk was being deleted or kept, `vms` and the metric behind `SwarmbootDiskRefused` counted it as refused.

## Cause

A disk is taken out of service by refusing it, and only the list of trouble left that case out.

## Fix

Until the step has ended, the disk is described as it was.

## Test

`TestADiskThatIsBeingDeletedIsNotCalledRefused`.

## Cost

None.
