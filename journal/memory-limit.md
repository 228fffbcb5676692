# `--memory` is a limit

## The problem

At efbb8a3 only decoded pieces gave way to the budget, down to 16 MiB. Three things grew without regard to it.

| What | How it grew | Seen |
|---|---|---|
| Requests in progress | 4 MiB for each disk | 1.44 GB on a budget of 512 MiB, under 200 disks that were being copied |
| Connections' buffers | 320 KiB each, or 2 MiB after a slow client; `nbdcopy` opens four | 340 MiB on 256, under 64 disks |
| The cache's index | 144 bytes a piece | 72 MB for a whole 30 GB image, and no bound |

The default also ignored a cgroup's `memory.high`, above which the kernel throttles the node.

## Requests

A disk's own 4 MiB was there so that a stalled disk could not hold up the others. The designs considered keep more or less of that.

| Design | Why not |
|---|---|
| One semaphore for all | One client that stops reading holds all of it for ever. |
| Divide the budget, but always admit one request a connection | 200 disks with requests of 2 MiB take 400 MB. |
| That, and a large request waits for the shared part | Opportunists fill the shared part, so one stalled client blocks every large request. |
| **Divide the budget; a request that exceeds its part takes a turn in a pool where each connection holds at most one** | Chosen. |

Now it takes many stalled connections to hold up a large request, and none can hold up one of 32 KiB. Only the last design was built. NBD's buffers and loans
keep to the same part, so a crowded host copies a large reply that it would otherwise have lent.

Peak resident MiB while every disk is copied by `nbdcopy`, one run each on three cores.

| Disks | Budget | efbb8a3 | Now, 200 MB image | Now, 1 GiB image |
|---|---|---|---|---|
| 64 | 256 | 340 | 176 | 241 |
| 200 | 512 | 1,370 (reported) | 305 | 483 |
| 64 | 128 | | 149, before the cache's buffers followed the budget | 133 |

So the least budget is still missed by a few MiB under such a load. The program takes 24, decoded pieces at least 16, and the collector needs room.

## The index

An entry was an object with two pointers, reached from a map and from its segment. Now a segment holds its entries by value, 64 bytes each, and the map holds
a segment's number and a slot. Pieces in memory have a map of their own. That makes at most 104 bytes a piece, just after the map has doubled, and none of it has
a pointer for the collector to follow.

A table of our own would save another 20 bytes, and a 64-bit checksum 8. Neither seemed worth it: half a million pieces now take a fortieth of a 2 GiB budget.

The index gets a quarter of the budget, and the cache evicts segments to keep within that, also while it loads what a larger budget wrote.
