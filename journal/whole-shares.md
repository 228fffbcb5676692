# Every disk has its whole share of memory

## The problem

A guest is promised 16 reads of 256 KiB at once, which is 4 MiB. A host took up to 1,024 disks on any budget, so each disk's share shrank as
others connected, to as little as 32 KiB. Its reads then went one at a time ([N424](bugs/N424-crowded-host-reads-one-at-a-time.md)).

The cure for that was a second read path. A read with no memory was parked, and its pieces were fetched into the cache meanwhile. That path needed
fair shares of its own ([N541](bugs/N541-neighbours-hold-all-fetching-ahead.md)), and turns at decoding ([N420](bugs/N420-vhost-queues-exceed-memory.md)).
It still failed whenever the cache did ([N846](bugs/N846-crowded-host-with-hung-cache.md), [N850](bugs/N850-fetched-ahead-is-dropped.md)), because the bytes that a
guest is promised have to be held somewhere. Those two entries list the repairs that were tried.

## The decision

Count the memory when a disk is made, where a refusal is cheap and a scheduler can choose another host. A disk always has its 4 MiB, and a host has one disk for each
8 MiB of the budget. Parked reads, fetching ahead, turns, and the allowance for oversize requests are gone.

| Under `--memory 128MiB`, with as many disks as the script can attach | Before | After, with 16 |
|---|---|---|
| N846: slowest round of reads, s | 2.3 to 3.5, with 65 disks | 0.59 |
| N850: the same | 5 to 12, with 65 | 0.62 |
| N420: peak, MiB | 128 to 134, with 200 | 101, 100, 101 |

- **Whole shares with no refusal** took 200 busy disks to 987 MiB, or 5 MiB each.
- **A base plus 5 MiB a disk** would leave a large budget nothing for the cache's index, which takes up to a quarter. One disk for each 8 MiB leaves three eighths at any size, and is easy to remember.
- **Refusing at connection** would count only disks in use, but a hypervisor cannot report that well, and a guest that reconnects must never be refused.

The share is a limit and no reservation: decoded pieces use whatever idle disks leave.

## Two corrections

The table above is of the first version, which had no base and no turns. With 128 reads in flight on each disk, `TestANodeKeepsToItsMemoryUnderManyBusyDisks` went over 128 MiB.

| | Peak, MiB |
|---|---|
| A base of 64 MiB, so 8 disks | 129 to 144 |
| And a disk with over two reads in progress decodes each one's pieces in turn (not kept) | 126 to 131 |
| The base, and the host's turns at decoding again | 122 to 124 |
| And at least 8 MiB of decoded pieces, not 16 | 115 to 125 |
| And a heap that is over its part may grow by an eighth between collections, not a third | 105 to 110 |

So turns are back: they bound the stored bytes that wait for a processor, which no share counts. The last two rows are for slack, without which the test would fail by chance.

## Costs

- A host that had many disks on a small budget must raise it. Disks that exist are served after a restart whatever the budget is, so until they are detached the node can exceed it.
- The default of 4 GiB holds 504 disks. So that guests with two disks still fit, it grows to 8 GiB on machines of 256 to 512 GiB.
- A disk's connections divide its share. While other disks hold all that is shared, one of two connections has 8 such reads in progress, and not 16.
