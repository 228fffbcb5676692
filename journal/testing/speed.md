# A second reading of 0.7.0's changes for speed

This covers [the reading beside the sending](../reading-beside-sending.md), an origin's free lists and shared verifiers, pages that wait for their
pieces, recipes and the route, the pacer, and [the node's threads](../spare-threads.md). It also covers three older changes: c9fd5919, the early
`pass.Follow` of 2bf03903, and the fix of N3350. All runs had four cores of a crowded machine, so their times show only that nothing stalled.

## What broke

**N3680, fixed: rot on one origin could make `publish` read its whole source again.** An origin checks that it has every piece, the name is bound,
and the origin then records the image. Its rereading goes on meanwhile. If that came upon rot in between, the origin refused to record the image,
although another had the piece. The publisher then began again in one stage, and did not say `bootable` until that had ended. Nothing was lost.

The origin now asks the others first, as it already did when it finished a dead publisher's work. With up to four rotten pieces on one of three origins,
2 of 12 publishes read their source again before the fix, and 0 of 12 after it. Those ran beside `gc` and `backup`. Without them, 0 of 34 did before the
fix, so the evidence is `TestAnOriginMendsRotThatItFindsJustBeforeItRecordsAnImage`, which fails without it. The origin asks once, so more rot that is
found in the moment after that still costs a second reading.

## What held

| Trial | Result |
|---|---|
| 28 publishes by programs with the race detector, to three origins and three hosts, one of them of 0.6.0. Links of 150 Mb/s, 300 Mb/s and no limit; some with `--early` or `--min-origins 2`. All but five met one of: a killed or paused origin, a killed publisher or host, rot on an origin or a host, `gc`, `backup` | No race. An export and a host's disk had the source's bytes every time |
| 20 releases of 944 MB with rot in reused pieces, on one, two or all three origins; every fifth by 0.6.0. This build still had the dealing in stretches (8d08cb0d) | All exited 0, and `verify` found the new image whole in each store by itself. With rot on all three, the publisher brought the pieces before the name was bound |
| Images from 1 byte to 17 MB around the lengths of blocks, pieces and segments, and one of 15 TiB with 3,000 extents | The exports were equal; the large one was compared at its extents |
| A change of 2.3 MB to 1.3 GB over 2 Mb/s | 20.9 s, and 21.4 s with 0.6.0 |
| The publisher's link cut for 4 s | Exit 75 |
| A first image of 944 MB over 800 Mb/s | The publisher took 331 MB with 32 threads and 185 MB with 4. It took 453 and 192 at 2bf03903 |
| A first upload to eight hosts and two origins, one of them behind 200 Mb/s | The origins sent the hosts 1.006 copies |
| One or four guests on warm data beside one on cold data, and six busy loops | The worst read took 69 ms, and 47 ms at 2bf03903. The rates differed more between runs than between builds |
| The test of N3340, 64 times in eight processes | All passed |

The reading found no buffer that is used after it is freed. Every `Add` copies its bytes, and a stream's watcher is done with a batch before a verifier
takes it. It found no fault in the three older changes either.

## Not tried

No publisher ran under a hard limit on memory, or read a file that is larger than the page cache. It may then read up to 4 GB twice.
The pacer and the window for acks were only read.
