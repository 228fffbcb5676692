# N762: reads are late on a full link when the origin's store is cold

## Who found it

A model that tested the swarm had the lead, and another, which was given the fixes of the read path, confirmed it. Its script fails on
352526e too.

## How it showed

Nothing failed. Twelve guests had 4.7 MB/s each of the origins' links, four of them read in order, and the stores were not in the page
cache. Reads took 2.5 to 4.45 s, in 4 runs of 4.

## Cause

Prefetch that is back from the disk leaves a link first, and the uplink ranked each link by its next piece. So that link's demand
waited behind every other link's.

## Fix

A piece that has been to the disk ranks as demand. With that patch the tester had 6 runs of 7 on time. The seventh had a read of 2.27
s, with three farms on eight cores.

## Test

`TestPrefetchFromTheDiskDoesNotPutALinksDemandLast`.

## Cost

On a full link, prefetch from the disk can go ahead of other links' demand, but only as much as the window has let through.

## Tried or weighed, and dropped

Ranking a link by its waiting demand passed the script three times, and holds cold prefetch back better. But a promotion does not reach
a piece that is at the disk, so a guest that waited for only that piece would still have come last.
