# N647: a warming gave up on a host that had restarted and was getting further

## Who found it

A model tester, working on the hosts part. It came with [X24](X24-stalled-publish-starves-gc.md).

## How it showed

`warm --farm --wait` exited 75 with `gave_up`, although the host had fetched 171 MiB in those ten minutes.

## Cause

A node counts its batches from its start, and the command wanted more than the best count from before the restart.

## Fix

When a count falls, the command forgets that host's best, unless it also fell in the minute before. So a node that keeps restarting
still makes no headway.

## Test

The case `slow after a restart` of `TestAWaitForWarmingEndsOnceNoHostGetsFurther`.

## Cost

A host that loses its cache and restarts every few minutes keeps the command waiting, since it does go on fetching.
