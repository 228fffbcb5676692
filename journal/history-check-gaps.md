# Closing the history check's gaps

[The first check](history-check.md) ran on small images, unshaped links and faults of 3 s, and excused any cache over 70% full.
Since then the scheduler, the catalogue and the path of a read were rewritten. This check was made by a model that wrote none of those.

## What was added, and why in that form

| Gap | Options | Choice |
|---|---|---|
| Full caches | Ask the node what it evicted, which trusts the code under test. Or watch its files | The journal for power cuts already holds each deletion. A segment deleted from a cache with under 2 MiB of room is read by its documented format, and only its pieces are excused |
| Three index levels | Real pages need a million pieces, and 13 to 30 s to publish. Tiny pages need a patched publisher | Both: tiny pages for half of the images in every run, and 22 GB of real ones with `-harsh` |
| Shaped links | The job's 1 Gb/s, which this load never fills | 200 Mb/s a host and 500 an origin, so that one origin just meets the sizing rule of promise 4 |
| Greedy guests | Never stopping would take 2 cores by itself, and write gigabytes of journals | One copy of each new image. With `-harsh`, 320 MiB again and again, with 10 s of rest |
| Long faults | | Nine of 75 s with `-harsh`. EIO is excused only for a read that waited 60 s, 50 of them without origins, and never by a crawl |
| An old origin that cannot catch up | | It comes back empty or old while the other is paused |
| `commit` | | The new image's reads join the history of the disk that it came from |

The first form of the old origin's fault tested next to nothing. Tags were attached only after a `tag` had returned, and `tag` waits for
the paused origin. A separate task now attaches all the time. Even then, a planted origin that answers before it has caught up
was found in only 3 random runs of 5, so one test scripts the case. That caught it in 12 of 12.

Other planted bugs: advertising early only once the cache is full was caught in 8 runs of 8. Evicting a piece that is on loan to a reply
was caught by the history check, and in 3 runs of 3 by each of `faults.TestDeepQueuesOnLittleMemory`, `base` and `resident`.

## Runs

All ran on 2 to 14 cores of a busy 32-core machine, so the times are only for orientation. No run had a wrong byte, a lost write, a false
advertisement, a stale tag or a late read. Only promise 8 was ever reported.

| Flags | Product | Faults | Reads | Slowest with a deadline | Result |
|---|---|---|---|---|---|
| `-seed` 1 to 5 | d3ebd23 to 00f9537 | 25 to 29 each | 46,000 or more each | 0.45 s in the first four | Passed, seed 5 on 2 cores |
| `-harsh -seed 1` | d3ebd23 | 34 | 281,942 | 1.05 s | Passed. It had no commits yet |
| `-harsh -seed 2` | 00f9537 | 38 | 298,008 | 1.25 s | The origin went from 97 to 237 MB |
| The same, tracing the collector | 37ebcd1 | 38 | 289,223 | 1.16 s | From 89 to 220 MB |
| The same, with memory returned | e0b8d83 | 38 | 324,158 | 0.68 s | From 91 to 281 MB, and a host from 70 to 103 descriptors |
| The same, keeping the samples | 5086f1c | 38 | 330,238 | 0.85 s | From 82 to 530 MB |
| The same, retrying `rm` | 0cf8d23 | 38 | 314,514 | 0.68 s | Passed |
| `-soak 8m -seed 6` | 0cf8d23 | 151 | 324,073 | 0.82 s | The origin went from 120 to 209 descriptors |

**The origin's memory does not leak.** Its live heap came back to 7 to 11 MB throughout. It rises in bursts, once to 1,060 MB, which fit
the compiling of plans: each holds two whole indexes. An idle origin kept that garbage for two minutes, and now returns it once it is quiet.
At most four plans are now compiled at once. Neither change made the run pass. The check's own load was growing, because it tried only
once to remove each committed image, and those of the large image piled up. It passed once that was retried, but one pass is weak
evidence: a pause of 75 s can freeze a burst for more than half of a quarter's samples. The host's descriptors were probably its overlays' segments,
which swing between 4 and 54 within their budget.

**The origin's descriptors do grow, up to a bound, and that is not fixed.** They rose steadily from 37 to 227 in the soak. A store keeps up to
256 packs open, and closes one only to open another or when it is deleted. In the harsh runs the open files were packs, and none was deleted. Packs
probably pile up because `gc` spares a failed upload for a day, and the soak had 558 publishes and commits fail. Closing idle packs should cure it.
[The final check](final-check.md#what-failed-on-the-way) has the outcome, and corrects that guess.

## Tests that their own authors had changed

Each was compared with de13a33.

| Test | Verdict |
|---|---|
| `TestDamagedPiecesAreNotReused` | Its replacement published the same name again, and never another. Restored beside it |
| `TestOneOrigin/returns_old` | It had gained `--peers`. It now runs both ways. Without that flag an origin catches up only after a command, by design |
| `TestANamedHolderIsNotWaitedForWithoutEnd` | The scenarios kept its prefetch case and not its guest's. Added as `holder-is-mute` |
| `TestAStoppingOriginAbandonsALongListOfRemovals` | Removals now share one sync, so there is nothing to abandon, but no test said so. One does now |
| `TestOldDiskDoesNotBringARemovedNameBack` | It had been weakened. The catalogue was fixed, and the test is as it was |
| `TestTheCacheDisk`, and the crashes with a partial or damaged cache | Unchanged, but pieces now linger in memory, and these small boots need never reach the disk. They now use a smaller cache, or fill it first |
| `TestTheMapIsBounded` | As strict, but for joining neighbours, which [was removed](overlay-bounds.md) |
| The full disk, the hung disk's memory, the pack table, the finder, exit codes, block sets, copied profiles, the planted lie and flush, and the retries of `detach` | As strict or stricter, or removed with their mechanism |

`status` also counted a batch as written once the writer had taken it, so a test that waited for an empty buffer could kill the node too soon.
