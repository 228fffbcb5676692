# N1400: a node that restarted during a failing sync advertised pieces that were on no device

## Who found it

A model tester, working on the core. 352526e has it too.

## How it showed

The cache's device hung and then failed a write, and the node was restarted during the hang. The new run advertised 37 pieces that a remount lost. No guest got a wrong byte.

## Cause

The old run's sync took the error with it. The new run's sync succeeded, and it hashed the kernel's clean pages.

## Fix

A node drops each segment's clean pages before it reads the segment's table, so what it verifies comes from the device. Pages that are still dirty are covered by its own sync.

## Test

`TestPiecesThatAreOnlyInCleanPagesAreNotInherited` fails without the fix. The finder's script, on XFS, passes with it.

## Cost

After a restart, the cache is read from its disk again, by guests too.
[The timings](../testing/costs-and-gaps.md#publishing) are with the others.
