# What the fixes cost together, and what nobody has checked

## Storms

The outside referee's storms, with `--settle 10s`, on a 32-core VM that ran nothing else. The builds took turns, and every timed run
is listed, as the slowest boot in seconds. No run had a wrong byte, or a failed or late read.

| Storm | Build | 352526e | That build |
|---|---|---|---|
| `same` | 2217f6d | 13.02, 9.40, 9.37 | 11.21, 9.31, 9.12 |
| `warm` | 2217f6d | 7.00, 6.32, 6.80 | 6.62, 6.54, 6.45 |
| `same` | 3e63f9d | 9.99, 9.71, 9.54 | 10.01, 9.95, 9.11 |
| `private` | f751f11 | 13.37, 12.38, 12.74 | 12.95, 12.84, 12.81 |
| `warm` | f751f11 | 6.84, 6.76, 6.75 | 6.62, 6.33, 6.61 |
| Its publish | f751f11 | 3.76, 3.76, 3.66 | 3.91, 3.94, 4.17 |
| `same` | ed199b5 | 14.92, 10.19, 10.17 | 12.46, 10.55, 9.91 |
| `same` | 8f0f8e5 | 14.17, 9.74, 9.43 | 9.51, 9.23, 9.04 |
| `private` | 8f0f8e5 | 13.86, 12.75, 12.23 | 13.29, 12.77, 12.37 |
| `warm` | 8f0f8e5 | 7.08, 6.66, 6.46 | 6.90, 6.43, 6.43 |
| Its publish | 8f0f8e5 | 4.19, 3.70, 3.94 | 4.13, 3.96, 3.89 |
| `same` | 3c985b9 | 13.58, 9.31, 9.61 | 11.07, 9.98, 10.32 |
| `private` | e9ee664 | 17.88, 13.41, 13.62 | 14.29, 13.46, 13.38 |
| `same` | e7ea4ab | 20.09, 11.19, 9.73 | 12.96, 9.59, 9.55 |
| `same` | 9e2fd13 | 14.57, 10.79, 9.82 | 11.44, 11.28, 9.83 |
| `private` | 25d0101 | 19.21, 13.74, 14.06 | 15.19, 13.87, 14.27 |
| `warm` | 25d0101 | 7.84, 6.99, 7.24 | 7.23, 6.99, 6.95 |
| Its publish | 25d0101 | 4.15, 3.67, 3.77 | 4.08, 4.25, 4.18 |
| `same` | 1928118 | 20.66, 10.86, 9.91 | 10.69, 10.54, 10.61 |
| `warm` | 1928118 | 7.85, 7.47, 7.24 | 7.62, 6.55, 7.01 |
| Its publish | 1928118 | 4.36, 3.75, 3.69 | 4.23, 4.23, 4.39 |

The first run on a fresh VM is always 352526e's, and is the slowest. In `same`, the origins used 3.0, 3.0 and 2.7 CPU-s at 3e63f9d, against
2.5, 2.5 and 2.4. None of these storms fills the origins' links for long, so none showed [N763](../bugs/N763-large-farm-ignores-relays.md).

## Publishing

`bench/publish.sh 8GB` on 8 cores of such a VM, at 5c401ef, in seconds. [The manual](../earlier-figures.md#publishing) has the runs to two origins.

| Into one store | 352526e | 5c401ef |
|---|---|---|
| A first release, in memory | 10.5, 9.3, 9.1 | 12.2, 12.5, 12.7 |
| The next, in memory | 1.5, 1.4, 1.3 | 4.5, 4.1, 4.6 |
| A first release, on disk | 10.2, 9.1, 8.7 | 11.0, 10.0, 11.0 |
| The next, on disk | 1.3, 1.2, 1.2 | 2.3, 2.1, 2.6 |

At e9ee664, on disk and to two origins, a first release took 15.4, 14.5 and 13.7 against 15.0, 14.6 and 17.2, and the next 6.1, 5.0 and 5.5
against 1.9, 2.3 and 1.8. At 25d0101 those were 15.3, 17.0 and 18.5 against 18.2, 14.0 and 15.0, and 6.1, 4.6 and 6.4 against 2.0, 1.7 and 1.7.
Into one store they were 11.4, 9.5 and 10.8 against 9.9, 10.4 and 10.2, and 2.6, 2.2 and 2.4 against 1.4, 1.5 and 1.4.

These have an image of 4 GB, 8 cores for the command, and one store:

| Case | Build | 352526e | That build |
|---|---|---|---|
| Publishing one's own file | 5e2261e | 5.9, 5.4, 5.0 | 5.6, 5.9, 5.2 |
| A fresh file of another user (N1143) | 5e2261e | 5.1, 5.2, 4.7 | 7.1, 6.7, 7.1 |
| A read-only loop device (N664, N667, N704) | 5e2261e | 10.2, 5.8, 5.0 | 9.1, 9.2, 8.9 |
| A writable loop device of a fresh file (N1440) | 4b7bae6 | 12.2, 5.2, 5.4 | 10.4, 10.5, 11.5 |
| A URL on the same machine, without `--sha256` | 4b7bae6 | 5.2, 5.7, 5.9 | 10.6, 10.4, 10.7 |
| `nbdcopy` of the whole cached disk | 4b7bae6 | 2.7, 2.9, 3.0 | 2.8, 3.2, 3.2 |
| The same, just after the node's restart (N1400) | 4b7bae6 | 3.2, 3.5, 3.2 | 3.7, 3.8, 3.9 |

That machine's disk is fast, so the last row says little about a slow one. An origin's reading of what a copy reuses (N930) is not timed.

## Fixes that no second tester has attacked

- Only read, or rerun with their own scripts: N420, N628, N660, N661, N668, N680, N809, N953, N1182, N1420, N1423 and N1460. So were N1484 and N1485, by their developer alone.
- Not looked into: N724, N828 and N829.

Each tester's report says which fixes it attacked.

## Gaps in the tests

- Nothing checks the 2 s of N541's case on real processes, and N850 shows that it does not always hold.
- N1020's scenario pins its suspected cause. Its late reads have not been sought on real processes since the revert.
- N600, N761 and N762 have only Go tests in CI, and N600's case could not be staged again; see below.
- The history check's rule for descriptors misses packs that pile up only under load.
- The history check excuses any number of refusals by a cache that says it is slow, even on a sound disk. [A tester](operator-3.md) would cap them.
- N680 was not staged under systemd, and N330's program for arm64 has never run.
- [One failure of the history check](tests-that-fail-by-chance.md#the-history-check) has a likely cause, but no proven one.

## Checks

On two cores, the whole suite took an hour at 5e2261e, and passed but for [one test](tests-that-fail-by-chance.md#on-two-cores). The history check passed with `-harsh -seed 31` at 921163a, on eight cores: 45 faults and 1,717 VMs in 11.5
minutes, with flat memory, and a slowest promised read of 908 ms.
[The last check](last-check-3.md) has the independent record of clients' requests.

`-soak 15m -seed 86410953` passed at 7483bd7, on five cores that also ran builds: 303 faults, 3,376 VMs and 667,594 reads, of which the slowest promised one took 970 ms.

| Median by quarter | Memory, MB | Descriptors |
|---|---|---|
| A host with 128 MiB | 94, 97, 98, 98 | 68, 70, 70, 71 |
| A host with 256 MiB | 202, 204, 203, 203 | 70, 71, 70, 71 |
| An origin | 61, 66, 74, 76, and 62 at rest | 38, 37, 38, 38, and 36 at rest |

The origin's memory rose within the limit while it took 201 publishes. It came back at rest, so that is probably no leak; the rise was not traced.

N863's control passed 3 runs of 3 at 7483bd7, with 1.05 to 1.07 copies. With the trigger, one run had 1.52.

The finders' scripts for N600, N761 and N762 were not kept. These stand-ins, written from the bugs' files, ran on five busy cores:

| Bug | Load | Before its fix | 7483bd7 |
|---|---|---|---|
| N762 | Stores on overlayfs, 225 Mb/s an origin, 12 guests, four of them in order | Late in 2 runs of 2, up to 2.67 s | None late in 2, up to 1.91 s |
| N761 | Such stores, 250 Mb/s, 6 guests, and four TCP streams from each origin after 4 s | Late in 2 of 2, up to 5.12 s | None late in 2, up to 1.67 s |
| N761 | The same with 500 Mb/s, 12 guests, and streams after 2 s | None late in 2 | None late in 2 |
| N600 | One origin on a bridge, and 10 or 18 hosts cut off during reads | None late in 2, so it proves nothing | None late in 2 |

## Other leads

Each tester's report ends with its own. These are the likeliest to lose data or give a wrong answer:

- A write in an overlay's lower layer was published torn, once ([origins-4](origins-4.md)).
- A resume that follows a lost answer, or a node's death, is not undone if it fails in turn ([hosts-4](hosts-4.md)).
- N1400's fix cannot drop a large folio that has both a block that failed and a dirty one ([core-4](core-4.md)).
