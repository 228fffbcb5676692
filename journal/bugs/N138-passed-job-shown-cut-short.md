# N138: a job that passed while its host was cut off stayed `cut short`

## Who found it

A model tester, working on the watch part.

## How it showed

Its boot time was that of its last report before the cut.

## Cause

A node dropped a VM's last figures after 10 s, heard or not.

## Fix

The node keeps the last 1,024. It sends each to an origin until one check-in has carried it for 10 periods, which is longer than a
silent one lasts. They are in `detached.json` until every origin has them, so they outlast a restart.

## Test

`TestLastFiguresOutlastALongCutAndAreBounded`, `TestADetachedVMIsRepeatedUntilOneCheckInHasCarriedItLongEnough`,
`TestLastFiguresOutlastARestartUntilTheyAreHeard`, `TestLastFiguresFromBeforeANodesRestartCountOnce`.

## Cost

Under 1 MB on a node, and larger reports for 10 s after a long cut. The file is written [at each detach](N478-killed-node-loses-last-figures.md), and
reaches 0.5 MB while an origin is away. An origin of 352526e may count the reads of such a VM twice.

## Tried

One list for all origins was considered, and not built: one dead origin would have swollen every report to the others.
