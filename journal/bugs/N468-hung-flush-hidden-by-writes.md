# N468: a hung flush was no trouble while other writes ended

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

A flush waited 4 s for the host's disk, beside writes into the page cache, and `detach` reported nothing.

## Cause

The end of any write counted as progress of all.

## Fix

Each write and flush is timed by itself.

## Test

`TestAHungFlushIsAStallWhileOtherWritesEnd`.

## Cost

Two uses of a lock for each write, in place of atomic counters.
