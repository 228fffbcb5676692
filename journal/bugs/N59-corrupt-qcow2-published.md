# N59: two faults that QEMU refuses were published

## Who found it

A model tester, working on the spec part.

## How it showed

One flipped bit in a qcow2 file gave other bytes, with exit 0.

## Cause

The zero flag was obeyed in version 2, which has none, and subclusters were accepted in clusters of under 16 KiB.

## Fix

Both count as damage, as does a version 3 header of under 104 bytes.

## Test

`TestFlagsThatQEMURefusesAreDamage`. It fails on 352526e.

## Cost

Nothing.
