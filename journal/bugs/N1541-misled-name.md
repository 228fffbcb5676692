# N1541: a name that leads to another member gives one process two seats

## Who found it

A model tester, working on the log.

## How it showed

A dead origin's DNS name led to the live one. That one forgot the other, let a plain publish succeed with one copy, confirmed old tags from a backup, and kept the other out after its return.

## Cause

A member took every address that had ever led to it for its own, and proposed to forget any row at such an address.

## Fix

A process has at most one of the log's addresses: that of the seat in which it woke. If two lead to it before it has woken, it does not wake, and says why. Preferring the one that has a seat was tried, and chose the dead member's in 4 seeds of 24. A reply from a process that disowns the address counts as silence, and its connection is dropped. Only an origin that is alone drops a row by itself, and only its own.

## Cost

An origin that starts while another's name leads to it gives no tags until the name is right.

## Test

`fixed/n1541-*.sh` and `TestUpheavalsBreakNoPromise`.
