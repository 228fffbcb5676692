# N846: on a crowded host whose cache hangs, a guest's reads are late

## Who found it

A model tester, working on the disks part.

## How it showed

In [N424](N424-crowded-host-reads-one-at-a-time.md)'s case, with the image in a cache whose device hangs, a modest guest's 16 reads of
256 KiB take 2.3 to 3.5 s. The bytes are right. 352526e hangs.

## Cause

A piece that the cache lists is not fetched ahead, so each part of a read pays a round trip once the cache has failed it. A stalled cache lists
nothing, so this strikes the reads that were queued before the stall was seen: three rounds took 2.71, 1.15 and 1.89 s.

## Fix

Every disk now has its whole share of memory for requests, so no read waits for memory and nothing is fetched ahead of it.
`attach` refuses a disk that the budget cannot hold. See [whole shares](../whole-shares.md). With a full host, the rounds take 0.59, 0.37 and 0.37 s.

## Test

`TestACrowdedHostDoesAGuestsReadsTogether`, and `test/system/memory/hung-cache-stays-in-limit.sh`.

## What was tried

See [N850](N850-fetched-ahead-is-dropped.md#what-was-tried). Having a fetch take a read's path through the cache and the resident set gave 0.6 s.
But it harms a crowded host whose cache is sound. With their image cached, N420's 200 guests took 27 to 32 s in place of 22, and the node
202 to 229 MiB in place of 130 to 134, in three alternating pairs of runs.
Looking at each queued read again after 200 ms was weighed, and not built: the reads that have been served meanwhile would take the others' places.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The script is right to use fewer disks: it fills the host as far as `attach` allows,
and its limit is unchanged. But the old load is refused and not served, so this is a lower limit of the product, which the manual gives. A restart with less memory gets
past that refusal. That is [X148](X148-too-many-disks-exceed-memory.md), which is open and has a script.
