# N46: ten seconds of read errors failed every commit for three days

## Who found it

A model tester, working on the machines part.

## How it showed

The disk failed reads during a scrub and recovered. `verify` found it sound, but `commit` kept failing with "pieces are missing".

## Cause

A failed read marked a copy for good, even if the process had only lacked a descriptor.

## Fix

A mark is a suspicion. Before a piece is called missing, or fetched again, its copies are read from the device, which clears those
that are sound. An error that is not the disk's marks nothing.

## Test

`TestPassingReadErrorsCondemnNothing`.

## Cost

Damage that cannot be repaired is read again, at most once a minute after the first few tries.
