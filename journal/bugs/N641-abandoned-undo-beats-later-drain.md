# N641: an interrupted `drain --undo` cancelled a later drain

## Who found it

A model tester, working on the hosts part. It came with [N460](N460-drain-hangs-with-the-disk.md).

## How it showed

While a host's disk hung: `drain`, an undo that was interrupted, and `drain` again, which exited 0. When the disk answered, the host
took new jobs.

## Cause

The undo waited for the first drain's write, whatever became of its caller, and counted the drains only after that.

## Fix

It counts them before it waits, and stops waiting when its caller goes.

## Test

`TestAnUndoThatWaitsForTheDiskNeverCancelsALaterDrain`.

## Cost

None.
