# N850: on a crowded host, what was fetched ahead is dropped before it is read

## Who found it

A model tester, working on the disks part.

## How it showed

In [N541](N541-neighbours-hold-all-fetching-ahead.md)'s case, with a cache that takes no writes, a modest guest's 16 reads of 256 KiB take 5 to 12 s.
With a sound cache of 32 MiB on a busy disk, 3 rounds of 116 took 6 to 8 s. 352526e takes 2 to 3 s. The bytes are right.

## Cause

A piece that is fetched ahead stays only in the cache's buffer, which neighbours overrun before the read has its turn.
The read then fetches it again, part by part.

## Fix

Every disk now has its whole share of memory for requests, so no read waits for memory and nothing is fetched ahead of it.
`attach` refuses a disk that the budget cannot hold. See [whole shares](../whole-shares.md). With a full host, the rounds take 0.62, 0.48 and 0.38 s.

## Test

`TestACrowdedHostDoesAGuestsReadsTogether`, and `test/system/reads/fetched-ahead-is-kept.sh`.

## What was tried

Each change ran twice on three cores, the first two in alternation with the unchanged program. The table gives each run's slowest round,
and the peak memory of N420's 200 busy guests under `--memory 128MiB`.

| Change | N850, s | [N846](N846-crowded-host-with-hung-cache.md), s | Peak, MiB |
|---|---|---|---|
| None | 8.5, 11.6 | 2.6, 2.3 | 130, 132 |
| Decode what is fetched ahead into the resident set | 9.8, 9.9 | 2.3, 3.3 | 130, 128 |
| Also fetch ahead what the cache lists | 0.7, 0.8 | 0.6, 0.6 | 166, 166 |
| The same, but taking turns at the cache as reads do | 0.6, 10.0 | 0.6, 0.6 | 130, 129 |

None was kept. Fetching ahead what the cache lists takes more memory, with turns too (see N846), and only decoding leaves N850.
Neighbours can probably overrun the resident set too.
A sure cure holds each piece until its read is done, and that is memory which a stalled client could keep.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The script is right to use fewer disks: it fills the host as far as `attach` allows,
and its limit is unchanged. But the old load is refused and not served, so this is a lower limit of the product, which the manual gives. A restart with less memory gets
past that refusal. That is [X148](X148-too-many-disks-exceed-memory.md), which is open and has a script.
