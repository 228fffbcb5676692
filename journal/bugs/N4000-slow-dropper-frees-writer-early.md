# N4000: a dropper that was slow to start let a write be answered before its drop

## Who found it

A model that read the last fixes before 0.7.0. It was not made to happen on a mounted file.

## How it would show

A buffered write that the kernel's cache has missed waits for the drop of its pages. If that was the file's first drop, and the dropper took over 200 ms to start,
the write was answered early. Its program could then read the old bytes until the drop.

## Cause

Since 809d8bdf, a process that lacks the dropper's name counts as out of sight, and must not hold a writer for ever. The dropper lacks it too, until it has started.

## Fix

The dropper says when it has its name, and the server uses it only from then on.

## Test

`TestADropperHasItsNameOnceItIsStarted` failed in 20 runs of 20 without the fix.
