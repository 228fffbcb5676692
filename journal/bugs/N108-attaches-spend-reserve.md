# N108: hosts' restarts used up the reserve

## Who found it

A model tester, working on the machines part.

## How it showed

On a disk that a log kept full, each restarted host's attach gave up 1 MiB. Then `rm` and `gc` failed.

## Cause

Any write could spend the reserve to its last file, even one that the attach did not need.

## Fix

That write spends nothing. Those that record a new host or an image may spend only 4 MiB that are kept beyond what `gc` needs.

## Test

`TestWritesThatFreeNothingLeaveRoomForGC`.

## Cost

4 MiB more. Once another program has taken those, a new host cannot attach from that origin until room is made.

## Tried or weighed, and dropped

A floor at the size that `gc` needs left nothing for a new host on a store that was upgraded while full, which N93's case showed. So
those writes have a budget, which a restart renews.
