# Reads under faults, after the origins' word and detours

The tester was a model that did not write these changes. All runs were on four cores of a machine with a load average of 40 to 160.

## Finds

**N3280: a detour never ended.** A host that had found a gateway asked it before any origin, so no origin got the trials that make it trusted again.
After a cut of 3 s, five of nine such hosts took nothing more from the origins, and the three gateways took 23 to 43 MB each. An origin that is due a trial now comes first (6bbdb1c2),
and all twelve hosts took 9 to 17 MB.

**N3281: a false shortage of link cost second copies.** A trace of N213's script put most of them down to the short cut. A host that was short of processors took its link for full,
and kept that belief while the origins said that they were full. It then asked another origin than the piece's root had, so neither origin knew of the other copy.
Full origins now end a shortage at once, and there is no short cut while the piece's own origin is backed up (9950b79e).

| N213's script, in copies; the limit is 1.5 | This build | 79c65212, beside it |
|---|---|---|
| Before the fix | 1.28, 1.18, 1.34 | 1.20, 1.18, 1.13 |
| Only the rule for a backed-up origin, with four farms at once | 1.13 to 1.38 | 1.02, 1.55, 1.29 |
| Only the end of a shortage | 1.16 to 1.30 | 1.15, 1.11 |
| Both | 1.04 to 1.23 | 1.05, 1.04 |
| Both, with N3282's fix, in the same runs as the first row | 1.06, 1.25, 1.04 | 1.20, 1.18, 1.13 |

Before the fix, one run beside three other farms took 1.87. Most of its copies were hedges. Origins often said that their queue was under 100 ms while pieces waited for seconds,
as [origins-word](../origins-word.md) describes. That is not mended, and the script can still fail on crowded cores.

**N3282: an origin's silence excused itself while the other was on trial.** That put off suspecting it by 300 ms. The scenario `pause-is-no-queue` showed this, and had been deleted.
It is back with its old transcript (fcfab944).

**Not mended: `on-time-without-slack-in-origins-links` has lost half of its margin.** Beside one other farm, its worst read took 1.81 to 2.02 s in five runs, so one failed.
It took 1.84 and 1.86 s before the three fixes, and 1.70 and 1.71 s at 79c65212. The cause was not found.

## What held

- `test/faults` passed before the fixes and after them.
- Two records were checked for right bytes, honest advertisements, kept writes, kept images, names and tags, and the deadline. Neither broke a promise, and every read over 2 s was on a host that had itself failed.
  - Ten hosts, two origins and a witness went from 7247799c to this build in a random order, under 33 kills, stops, pauses, cuts and slow links. Guests made 74,218 reads. This build had only the first fix.
  - Twelve hosts made 58,948 reads under 24 faults. Eleven of those cut a rack or a site off from the origins, five of them in one direction. The worst promised read took 1.24 s.
- With nine of twelve hosts cut off in either direction, the worst read took 1.12 s. Once the guests had stopped, the whole farm sent 240 packets a second, so no requests went round in a circle.

| Script, two farms at a time | Worst read now, s | At 79c65212 |
|---|---|---|
| `on-time-without-a-path-to-the-origins` | 0.96 to 1.26, in six runs | Not run, since it has no detours |
| `on-time-beside-crawling-near-origin` | 1.64, 1.61, 1.58 | 1.64, 1.66, 1.37 |
| `fetched-ahead-is-kept` | 0.31, 0.27, 0.30 | 0.30, 0.26, 0.27 |

## The changed scenarios

Every scenario of 79c65212 was played unchanged on the new scheduler, and each difference was read. Apart from N3282, they follow from the new rules. These four are losses that were left:

- `overrun-link-relays-nothing`: a host without guests now relays on a full link.
- `other-origin-fails`: the read takes 1.0 s, and took 0.7.
- `late-read`: the hedge comes one tick later.
- `patience-on-a-crawling-link`: the old script now fails its read after its patience of 1 s. Its other hosts answer pings at once, so the link does not crawl, and the new script is right.

The simulator keeps every limit and seed, and adds a depth of 16. Only `TestSeedReplaysExactly` no longer runs at a depth of 1.

## Not tried

Power losses, damaged disks, small caches beside faults, and farms of more than 24 hosts. The scripts of the open bugs N209, X29, X187, N1104 and N863 were not run after these fixes.
