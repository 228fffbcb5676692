# N1611, X202: a guest takes the room that compaction counts on

## Who found it

A model tester of disks. X202 was its guess that a nearly full host has the same fault, which proved right.

## How it showed

Random overwrites of a third of `--overlay-limit` got ENOSPC. After that every write and trim failed. On a nearly full host, compaction instead filled the file system to its last byte, the node's reserve included.

## Cause

A pass chose as many segments as the room allowed, and the guest went on taking the same room. The pass copies in the order of the disk, so that it can join neighbours.
When the room ran out, it had thinned all its segments and emptied none, and no later pass could move anything.

## Fix

A pass sets aside what it has to move, both under the limit and in the host's `Room`, so neither its own guest nor a neighbour can take that.
Each record that the guest appends meanwhile adds one header to the amount, since it may split an extent that has yet to move.
A write that lacks room waits for the pass, its own or a neighbour's, before it is refused.

Moving one segment at a time would also end the wedge. It was rejected because it could not join extents that lie in different segments, and would walk the map once for each.

## Cost

Near its limit, a guest waits for a pass sooner. Overlays with room to spare are not affected.

## Test

`TestAGuestCannotTakeTheRoomThatAPassCountsOn`, `TestNoGuestCanTakeTheHostsRoomThatAPassCountsOn` and `test/known/fixed/n1611-*.sh`.
