# N720: a warming gave up on a host that was fetching its hot set

## Who found it

A model tester, who was given the fixes to the commands on a host to break. It came with [X24](X24-stalled-publish-starves-gc.md).

## How it showed

On a link of 3 Mb/s, `warm --farm --wait` exited 75 with "got no further", although the host had fetched 205 MiB in those ten minutes.

## Cause

Only the placer counted its batches.

## Fix

The pieces that a warming waits for count too, 512 to a step.

## Test

`TestFetchingAHotSetCountsAsProgress`.

## Cost

None.

## What was weighed

Counting all the bytes that a host receives would take busy guests for progress.
