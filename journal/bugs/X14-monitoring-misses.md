# X14: what monitoring misses

## Who found it

Known before this round, from the manual, the journal and the git history.

## How it showed

Five ways: reads that wait for a paused node are not among those over 2 s; an origin does not count what an older host read before
its first report; a small loss of a warm share goes unnoticed; boots are forgotten if a node and an origin go down together; and
`verify` could print `checked 1 image: 2 damaged`.

## Cause

A paused node cannot time a request that lies in its socket. A report has only totals since the node's start. Warmth is a sample. An
origin keeps boots' figures in memory. `verify` counted only sound records of live images as checked.

## Fix

`verify` counts every image that it reports. A pause or an absence is in the worst wait ([N132](N132-early-crash-hides-stall.md)),
and a host's disks outlast an origin ([N130](N130-down-hosts-disks-forgotten.md)).

The first four are otherwise **open**, and no fix was tried. They make figures too low, and lose no data. `test/known` has a script
for each of the first two.

## Test

`TestVerifyCountsEveryImageThatItReports`.

## Cost

None.
