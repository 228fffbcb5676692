# Tests that fail by chance

I am a model. For 55 minutes I ran the tests of e6407e2, and then of 804524b, with `CI=true` on 6 to 10 cores. Up to 14 test programs
shared them, and some were held to 2 cores. No failure was the product's. `TestPromisesHoldUnderFaults` was left out.

## Fixed, all in internal/node

| Test | Failed | Cause | Change | Since |
|---|---|---|---|---|
| Any, in `newHost`'s clean-up (`TestACopyThatStallsHandsInNoProfile`) | Once, under `-race` | `Cache.Close` gives up on a slow disk after a second, and its writer made a file during `RemoveAll`. The panic ended the package. | `host.remove` repeats until the folder is gone. The four other deletions of a cache use it too. | 56 of 56 |
| `TestAHostWhoseCacheIsDeletedDuringTheWaitIsWarmedAgain` | 1 of 13 runs of the package | A host that is still filling fetches the lost pieces again before it reports. The test waited for a report of the loss. | It deletes the cache once filling has ended. | 56 of 56 |
| `TestEveryHostComesToHoldAWholeImageButNotDuringAStorm` | 1 of 13 | It took `Calm.Wait`'s error for news of the storm, but a caller that is 10 ms late gets one too. | Its context ends only when `Wait` blocks. | 158 of 158 |
| `TestPiecesThatAreReadAgainAfterARestartAreNotNew` | 1 of 13 | Reads took over the test's quiet second, so the saved boot may have been that of an earlier lull. | It waits until the saved boot is the current one. | 158 of 158 |
| `TestADisksTimeRunsFromItsLastUseOverRestarts` | 1 of 13 | The folder's time is a moment later than the node's own. | Already changed in fe1b590. | |

No assertion or limit changed. The first cause is in the log. With a pause planted in filling, the second test failed 2 of 12 runs before
the change and 0 of 12 after it. The third and fourth causes come from reading the logs and the code, and were not reproduced.

## Eased, or not fixed

- The whole of `internal/origin` under `-race` failed 4 of 4 runs on shared cores, with 3 to 10 tests each time. It takes over 5 GB,
  and calls between its origins timed out. `TestAReleaseIntoAnEmptyStoreIsTheNewest` removed nothing each time, probably because an origin
  went unobserved for 5 s, after which gc spares every image. At least two runs had 32 tests at once, as CI did.
  With `-parallel 8` it passed its one run, in 249 s on 10 cores beside `internal/node`. `.ci/run` now passes that. One run is weak evidence,
  and the tests still depend on real time.

## Mended later

- `TestAHostSavesItsFirstPeersAtOnce` failed 1 of 13 runs, when four nodes in a row each took over 2 s to start. It now runs on a clock that stands still,
  for rosters of 1 to 400 hosts, and fails without X23's fix. `TestARunningHostSavesItsRoster` covers the real node. Both passed 20 of 20, half under `-race`.
- `fixed/n428` could not be set up in 3 of 9 runs, because the flush that it wants to fail succeeded. That did not recur in 37 runs, but a write-back
  before the device is filled does the same. The script now fills the device first, and writes until a flush fails. It also gives btrfs's system chunk
  its blocks, without which a commit made the file system read-only. It passed 20 of 20, and 2 of 2 with a write-back forced. Before N428's fix it fails 3 of 3.

## What else ran, with no failure

| What | Runs |
|---|---|
| Tests in `internal/` that were changed since 9d9d585 | About 4,300 passes, some under `-race` |
| Each other package of `internal/` | 2 to 6, and 1 or 2 under `-race`; `lab/sim` once, and not under `-race` |
| Property tests with random seeds | 256 more passes |
| `test/e2e`, `test/formats`, and the rest of `test/history` | 2 each |
| `test/faults`, `bench/libtorrent` | 2 and 1 |
| Scripts in `test/known/fixed` | 312, and at least 3 of each |
| Scripts of open bugs | 90 that showed their bug; of those that run alone or show only sometimes, only X31, once |

So few runs of the farms' tests would miss most failures that come once in ten.

## CI's time

Lint, packaging and the scheduler's switch-off test run beside the tests of `internal/`, at the lowest priority. The scripts of open and fixed bugs
that need not run alone overlap. `internal/lab` and `lab/rig` now get a quiet machine under `-race` too, which costs 27 s.
The race pass has the other passes' timeout of 30 minutes. From the last log's times, the gain should be about 100 s; it was not measured.
Running the plain tests beside the race pass would gain 70 s more, and was undone because of `internal/origin`.

## The history check

Another model ran `TestPromisesHoldUnderFaults` in a loop, on five or six cores of a busy machine, after it had failed in CI with `-seed 150623076`.

| Failure | Runs | Cause |
|---|---|---|
| `verify` could not repair a removed image | 2, and that of CI | [N930](../bugs/N930-copy-trusts-unread-pieces.md) and [N931](../bugs/N931-freed-image-is-needed-again.md) |
| `images --check` did not pass within a minute | 2 | Rows for unknown hosts were never forgotten, so a new disk had dozens of images to copy; see N931 |
| The run had no write that was flushed on another connection and met a power loss | 1 | Its guests were short of processors. Other runs there had 8 to 359, and CI's had 268. Not changed |
| Three hosts each refused one advertised piece | 1, in the first run | Probably a slow disk; see below |

The last came while eight builds shared the disk. A node takes a cache read of over 200 ms for a miss, and the check took any such refusal for
a false advertisement, so a stall of the disk would explain it. Every later run logged each slow read and refusal, and it did not come again.

### A slow disk is no false advertisement

The mishap `hanging cache and a peer` gives the same message under the old rule. That reproduces the symptom, and does not prove the first failure's cause.
The product is right: promise 2 is that an advertised piece was verified and durable, and a refusal only sends the peer elsewhere.

The check now accepts such a refusal if the process's `slow_reads` rose in the last 5 s, its `damaged` did not, and it sends the right bytes when it is asked again at once.
Another model (b-check), which did not write the change, read a first form and found it too lax: one slow read excused a whole process, and so did a lie or any later answer.
It approved on condition that those, and a race in the mishap, were mended. They are, but it has not read the result. The mishap passed 10 of 10 under `-race`,
and `TestPlantedBugsAreCaught` still catches all eight.

- A piece that is silently lost and fetched again within 5 s of a real stall now passes.
- A stall just before a kill, a broken link or the run's end still fails by chance.

With that rule, seven runs with random seeds all passed, on five cores and on commits from 0b3ce0c to 9d7ca5a. The slowest promised read took 1.2 s.
Six took 3 to 4 minutes. That of `-seed 566172849` took 6, for a reason that was not found.

## On two cores

`TestOneOrigin/falls_silent` fails there in about every second run, as it does at 352526e: 20 of 40, against 11 of 26. It has ten hosts, two origins and twenty guests, and pauses an origin.
That is [X27](../bugs/X27-starved-hosts-read-late.md): the hosts are short of processors, which stretches the wait before they go round that origin. It has not failed on CI's 32 cores.

| Build | Waves with a late read, of 32, beside three other such farms | Of 20, alone | Worst read |
|---|---|---|---|
| 352526e | 6 | 6 | 2.70 s |
| 9d9d585 | 6 | | 2.23 s |
| aae0b0c | 5 | | 2.88 s |
| b3f1b5a | 10 | 5 | 2.70 s |

A run has two waves. Two shorter waits were tried, and neither was kept. Each still had late reads, and failed `TestAStarvedFarmAddsNothingToItsOwnLoad`, whose limit is 1.1.
The test is unchanged.

| A host's wait for a processor counts | Failed runs, of 14 | What a [starved farm's](../starvation.md) origins send, over a sound one's |
|---|---|---|
| 48 times in a deadline, as now | 6 | Within the limit |
| 16 times there | 2 | 1.22 |
| A quarter as much in every rule | 1 | 1.33 |
