# X25: stalled clients hold up others' large requests

## Who found it

The project's own documents admitted it.

## How it showed

Under `--memory 128M`, two disks whose clients took no replies to reads of 4 MiB held up a third disk's read of that size for as long as they stalled.

## Cause

A request over its connection's part waited for a pool of the host's, which unread replies held.

## Fix

No request waits for those pools. One that cannot take from them at once gets a buffer within its connection's part, of at most 1 MiB,
and is served in parts, as the longest already were ([N106](N106-large-requests-exceed-memory.md)). NBD's parts now end at the edges of sectors,
so that a power loss cannot tear one between two parts of an unaligned write.

## Test

`TestStalledDisksHoldUpNoRequestOfAnother`, on both front ends, and `TestRequestsLongerThanTheBudgetAreServedInParts` for the sectors.
Both fail without the fix.

## Cost

None for a request within its connection's part, or while the pools have room. Otherwise its parts are read one after another
(but see [N424](N424-crowded-host-reads-one-at-a-time.md)), and each counts as a read in the figures. 200 busy disks under `--memory 128MiB`,
without structured replies, took 15 to 25% longer in one run each. Without structured replies it is read twice. A write in parts holds up its connection's later requests.

## What was tried or weighed

Dropping a client that takes no replies would cost a paused guest its disk.
