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
| That, but it takes a turn in a pool where each connection holds at most one | Two stalled clients block every large request on a small budget ([X25](bugs/X25-stalled-clients-hold-up-large-requests.md)). |
| **Divide the budget; a request that exceeds its part takes from the pools if it can at once, and otherwise goes in parts** | Chosen. |

So no connection can hold up another's request, and [reads that wait for memory are fetched meanwhile](bugs/N424-crowded-host-reads-one-at-a-time.md). Only the last two designs were built. NBD's buffers and loans
keep to the same part, so a crowded host copies a large reply that it would otherwise have lent.

That first divided the budget by connections, so one disk with many took its neighbours' parts. It is now divided by disks, and a disk holds at
most its share, or one request, of the pool ([N72](bugs/N72-connections-shrink-neighbours-share.md)). Requests too long for the budget go in parts
([N106](bugs/N106-large-requests-exceed-memory.md)). Index pages and guests' read orders got parts of their own (N103, N104). The parts are still
fixed fractions: one account for all of them was not built. Decoded pieces take what the measured heap leaves.

Peak resident MiB while every disk is copied by `nbdcopy`, one run each on three cores.

| Disks | Budget | efbb8a3 | Now, 200 MB image | Now, 1 GiB image |
|---|---|---|---|---|
| 64 | 256 | 340 | 176 | 241 |
| 200 | 512 | 1,370 (reported) | 305 | 483 |
| 64 | 128 | | 149, before the cache's buffers followed the budget | 133 |

That missed the least budget by a few MiB, and the manual excused it. The excuse hid two more faults.

## Threads, and a heap that is on its way

On 32 cores, the test of 64 busy disks once peaked at 203 MiB on a budget of 192. It had been passing at 171 to 190.

- **Threads were outside the budget.** A node ran two Ps for each disk. Each P keeps spans of every size, stacks, a request's buffer and a zstd decoder to itself,
  about half a MiB in all. 128 of them held the heap at its limit, where the collector ran 80 times in a few seconds. Three cores had allowed only 24, which hid that.
- **Decoded pieces made way for where the heap was,** and looked only after every 16 MiB that they took. A burst grew the heap by more than that in between.
  They now leave room for the heap as it will be at its next collection, and look again after each one.

Peak MiB, and the time to read 768 MiB through 64 disks, on a busy 32-core machine. Cells have each run's figure, or their range.

| Design | Budget of 128 MiB | 192 MiB |
|---|---|---|
| As it was | 142 to 180; 3.9 to 5.2 s | 171 to 191; 2.0 to 4.6 s |
| 16 Ps, by itself | 124, 113; 1.1 s | 188; 0.7 s |
| Room for the next collection, by itself | 137, 145; 4.4 and 5.2 s | 154, 160; 3.0 and 3.9 s |
| **Both, with a P for each 8 MiB** | 96 to 100; 0.9 to 1.0 s | 162 to 168; 0.7 to 0.8 s |

Two tests that fill the budget still came within 12 MB of it, since unwritten pieces can take 16 MiB between two looks. That much is now set aside too.
Before that, 200 such disks took 114 MiB of 128, and 471 of 512. A fixed half of the budget for the heap would be simpler, but would cost a 2 GiB node most of a boot's decoded pieces.

## The index

An entry was an object with two pointers, reached from a map and from its segment. Now a segment holds its entries by value, 64 bytes each, and the map holds
a segment's number and a slot. Pieces in memory have a map of their own. That makes at most 104 bytes a piece, just after the map has doubled, and none of it has
a pointer for the collector to follow.

A table of our own would save another 20 bytes, and a 64-bit checksum 8. Neither seemed worth it: half a million pieces now take a fortieth of a 2 GiB budget.

The index gets a quarter of the budget, and the cache evicts segments to keep within that, also while it loads what a larger budget wrote.
