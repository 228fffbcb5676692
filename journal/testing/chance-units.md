# The lanes `unit` and `files`, searched for failures by chance

A model repeated these lanes' tests for 85 minutes on six cores of a crowded machine, inside a lane's namespaces. Two tests were repaired. No failure was the product's.

## How rare orders were made common

Three scratch builds replaced files of Go's runtime and library through `go build -overlay`. None of them is in the repository.

| Build | What it does | What it is for |
|---|---|---|
| Yielding | It shuffles the run queue as the race detector does, and yields up to 32 times at one in 48 locks and unlocks | Tests on the virtual clock, at about a tenth of the detector's cost |
| Pausing | It sleeps up to 128 ms at a third of its starts, and up to 61 ms at random locks | Tests on the real clock, and the program under `test/files` |
| Shifted | It moves the date and files' times | Fixtures that were written on the day of the release |

## What broke

| Test | Failed | Cause | Change |
|---|---|---|---|
| `TestCommitTakesADiskWhoseFileFailedNoWriter` | 1 of 18, and 10 of 30 with the pausing program | [N3870](../bugs/N3870-a-test-kills-a-successor-too-early.md): it killed a file's next server before that had connected | It waits until the node lists that server. Then 30 of 30 passed |
| `TestAStoresGroupCanReadItsCatalogue` | Under a umask of 077 | The catalogue's files follow the origin's umask, unlike packs and records | It sets the usual umask. The product is unchanged, so under such a umask the store's group cannot read the catalogue |

Two more kinds of failure came from the search itself.

- `TestADeadShareIsReplaced` failed 2 of 18 times while four tests shared one `/run`. Any new holder clears dead shares, so another test's probably took this one's.
  It did not fail with a `/run` of its own, and CI runs these tests one at a time.
- Eleven tests that take very many locks, such as those that crash at every step, ran out of the search's 90 s in the pausing build.

## What held

Each test was repeated the more often the less it costs, so the dearest had only a few runs.

| Tests | Runs |
|---|---|
| Every package of `unit`, whole | Once plain, and once under the race detector, which `raftlog/member` leaves out |
| The same but for three packages that only compute, shuffled, with a umask of 077 and another time zone | Once, with the failure above |
| The 569 tests of `node`, `origin`, `swarm` and five packages beside them, each by itself with 1, 2 or 8 threads | About 34,000, plain or yielding, and 800 under the race detector |
| The other packages, whole | About 3,400 plain and 380 under the race detector |
| 678 tests of those packages, each by itself | About 12,600, pausing |
| `test/formats` | 710 single tests. The whole package also passed 2, 30 and 10,000 hours ahead, and 3 and 10,000 hours back |
| `test/files`, whole, with both emulated kernels | 3. Only the last had `clearcpuid=cx16` |
| Its single tests on this kernel | About 2,700. A third had the pausing program, and 370 had processes stopped at random for up to 500 ms |

Two storms of `raftlog/member` gave the same 33 counts in two runs, so that simulation was taken to be deterministic and was not repeated further.

## What is left

- The emulated kernels take a quarter of an hour, so three runs say little about a failure that needs one of them.
- The kernel has 65,536 slots for asynchronous I/O, which all lanes share. A daemon that reads directly takes 256, and some tests of `test/files` fail if none is left.
  With every lane being searched at once, the most seen in four minutes was 34,566.
