# N12: a copy of a kept disk lost writes that were not whole sectors

## Who found it

A model tester, working on the disks part.

## How it showed

`qemu-img convert` exited 0 with a copy in which flushed bytes were zeros.

## Cause

Block status passed on the overlay's runs, which are exact to the byte. `qemu-img` rounds a run of zeros up to the end of its
sector.

## Fix

Block status counts a whole sector as data if any of it is.

## Test

`TestBlockStatusCallsASectorZeroOnlyIfAllOfItIs`. It fails on 352526e.

## Cost

None.
