# X40: tests' workloads were changed after failures

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

| Change | What was wrong | Why |
|---|---|---|
| `TestStorms` gained `--placed` (8ac00a9) | The test | It counted the earlier release's placement as the storm's traffic. It also gained an assertion |
| `TestWatchingAStorm` starts origins first (346fd0a) | **The system** | An origin takes all of an older host's first report for the past, so reads since its own start go uncounted. This is part of X14 |
| `TestWarming` lost a rate cap (98a28b2) | The test | It wanted a host to warm at 1 KB/s, and `--background-rate` is meant to cap warming. The assertions are the same |
| `starved-farm` got slow origins (c8bb830) | The system | Patience no longer grew where only hosts were slow. 0e217b0 replaced that mechanism and the scenario, and `TestAStarvedFarmAddsNothingToItsOwnLoad` tests the outcome |
| The gate's tests use a fake clock (b078f73) | The test | A turn of 0.5 s is the design, and a starved test client overran it. The new tests cover more |

## The uncounted reads

A report has only totals since the node's start, so a new origin took all of an older host's first report for the past. Each report
now also has the totals that the host had last sent to that origin before the present check-in, and the origin counts from there.
`TestAnOriginCountsTheReadsThatAnOlderHostHadNotReported` shows it. `TestWatchingAStorm` met the bug only by a race, so its old order
is not restored.

It costs about 130 bytes a report. An origin's counts now include what hosts did while it was down, all in one sample. A host of
352526e is counted as before.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The verdicts stand. Both changes that hid a fault of the system now have a test
of that fault which needs no race, so the old workloads would add nothing.
