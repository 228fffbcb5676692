# N420: full vhost-user queues took the node over its memory

## Who found it

A model tester, working on the disks part.

## How it showed

48 guests, each with four full queues of 4 KiB requests, took a node to over 280 MiB under `--memory 128MiB`. 352526e does the same.

## Cause

A connection started up to 1,024 goroutines before any asked the budget for memory, and their stacks were outside it.

## Fix

A connection starts one for each 4 KiB of its part of the budget, as NBD does in effect, and at least 16. The rest stay in the
guest's rings. Since that bound is now met in plain use, the queues take turns at it.

## Test

`TestACrowdedHostTakesFewRequestsFromEachQueueInTurn`, which fails without either half.

## Cost

None for a disk with its whole share of 4 MiB. On a crowded host, a guest's reads can wait behind fewer of its own slow requests than before.
