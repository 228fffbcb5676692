# N420: full vhost-user queues took the node over its memory

## Who found it

A model tester, working on the disks part.

## How it showed

48 guests, each with four full queues of 4 KiB requests, took a node to over 280 MiB under `--memory 128MiB`. 352526e does the same.

## Cause

A connection started up to 1,024 goroutines before any asked the budget for memory, and their stacks were outside it.

## The first fix

A connection starts one for each 4 KiB of its part of the budget, as NBD does in effect, and at least 16. The rest stay in the
guest's rings. Since that bound is now met in plain use, the queues take turns at it.

With 200 disks that each kept 16 cold reads of 256 KiB in flight, hundreds of goroutines also held a piece's stored bytes while they
waited for a processor. A host that is short of memory now reads and decodes cached pieces a few at a time, and fetching ahead skips
them. That took the peak from about 175 MiB to 135. 352526e takes 152.

That left a part open: each connected disk had about 150 KiB of goroutines, buffers and figures that no part of the budget pays for. Neither half
of that change helped alone. Charging the disks to the buffers that they share would save 8 MiB at most, so it was not built.

It grows with the number of busy disks. On three cores the peak was 128 to 134 MiB with 200, 190 with 400, and 329 with 1,000. At 200, Go's
stacks took 20 MiB, and requests' buffers 19. Cutting the least for decoded pieces from 16 MiB to 2, each connection's input buffer to 4 KiB
and the histograms to one digit gave 117, 162 and 348 MiB, and the reads took up to half as long again. So that was dropped: it only moves
the number at which the limit breaks. Holding it for 1,024 disks would take a bound on the disks that read at once, and then one guest's
reads would wait for another's.

## The second fix

`attach` refuses more than one disk for each 8 MiB of the budget, and the turns are gone. See [whole shares](../whole-shares.md).
The 16 busy disks that 128 MiB now holds take the node to 101, 100 and 101 MiB.

## Test

`TestASmallPartTakesFewRequestsFromEachQueueInTurn`, `TestTheMemoryBudgetRefusesNewDisksAndKeepsOldOnes` and `test/known/fixed/n420-*.sh`.

## Cost

A host with many disks needs a larger `--memory`.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The script is right to use fewer disks: it fills the host as far as `attach` allows,
and its limit is unchanged. But the old load is refused and not served, so this is a lower limit of the product, which the manual gives. A restart with less memory gets
past that refusal. That is [X148](X148-too-many-disks-exceed-memory.md), which is open and has a script.
