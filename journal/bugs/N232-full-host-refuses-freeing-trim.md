# N232: on a nearly full host, a guest could not free its space

## Who found it

A model tester, trying to break the fix of [N220](N220-trims-fill-the-host.md).

## How it showed

With 512 KiB left on the host, a trim of 100 MiB of data got ENOSPC.

## Cause

Trims could use only half of the host's reserve, and another program had taken that.

## Fix

A trim that frees at least 4 KiB is not held to the host's room at all. Such trims can add no more than about 4% of what they
free.

## Test

`TestAGuestCanFreeSpaceWhenOthersHaveTakenTheReserve`. It fails on 352526e.

## Cost

None.
