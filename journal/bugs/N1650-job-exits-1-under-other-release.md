# N1650: a job exits 1 on a host of another release

## Who found it

A model tester, working on the operator part.

## How it showed

`run` exited 1, like a failed test, on a host whose origins spoke another version.

## Cause

That refusal was like any other of a faulty request.

## Fix

The client knows it by its words, and commands and the node's API report it as worth a retry.

## Test

`test/known/fixed/n1650-*.sh` and `TestAnUpgradeUnderGuests`.

## Cost

None.

## Tried or weighed, and dropped

Marking the error itself for a retry also worked, but every caller would then take such an origin for one that is down.
