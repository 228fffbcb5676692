# CI in lanes

`.ci/run` took 25 to 30 minutes on 32 cores, because the packages that hold farms to deadlines ran one after another on an otherwise
idle machine. Each now has cores, a network and a file system of its own, and they run side by side. The aim is 12 minutes.

The lanes have since been [regrouped into six](one-harness.md#lanes).

## What each lane costs

These are single runs, before the catalogue became a Raft log. The machine had 32 cores and was busy with other work, with a load
average of 9 to 43. Most of the build cache was warm.

| Lane | Cores in CI | On 8 cores | Processor time | On 2 cores |
|---|---|---|---|---|
| `history` | 8 | 5:23, 5:47 | 14 min | Not run |
| `faults` | 16 | 2:22, 2:12 | 7 min | 4:52 |
| `race` | 8 | 8:18 | 39 min | Not run |
| `known` | 8 | 4:23, 4:10 | 7 min | 6:45 |
| `unit` | 8 | 2:59 | 9 min | 11:12, partly on shared cores |
| `lint` | 8 | 1:38 | 7 min | Not run |
| `e2e` | 8 | 2:03, 2:02 | 7 min | 6:35 |
| `lab` | 8 | 1:18 | 2 min | 2:03 |

Packed into 32 cores, these times add up to about 8.5 minutes. The first whole run, at 633ada0, took 13:10. `race` was the floor at 12:49, of which
300 s went on the tests that walk every flag. They now run only without the detector.

At 2cc1a39 each lane but `lint` was given 2 cores, side by side: `lab` took 1:36, `faults` 4:24, `known` 6:52, `e2e` 10:53, `unit` 11:35 and
`history` 15:48. Only `history` failed, and [rightly](testing/history-with-a-log.md#what-two-cores-found).

## Choices

| Question | Choice | Why |
|---|---|---|
| How many cores for a farm | 8, and 16 for `faults` | Below 8 the history check reads a third as fast, and below 16 `faults` has 10 hosts in place of 20. Eight for each would have lost a check unnoticed |
| Fixed groups of cores, or a pool | A pool, in a fixed order | The same loop serves 2, 12 and 32 cores |
| One disk for all | An ext4 for each lane, on a loop device in memory | On one file system a sync waits for others' writes, and a node takes a cache read of over 200 ms for a miss. Plain tmpfs has no write-back, and hosts do not use it. The fullest lane seen, `known`, held 1.1 GB. The price is that no test meets a real disk's delays, except where it plants them |
| A PID namespace for each lane | No | It would stop stray signals, but a node behaves differently in a container |
| Scripts of bugs that show only sometimes | [A lane of their own](#lanes-for-the-scripts-that-measure-time) | Most need its cores to themselves |
| How many other scripts at once | One for two cores | They mostly wait: the lane uses under two of its eight cores |
| Stop at the first failure | No | One run now shows every failure, and lists them at its end |

No lane can reach the network, so `.ci/run` first downloads all modules, those of the earlier releases that scripts build included.

## What the runs found

**A hidden skip.** A fixed bug's script that could not set up was skipped, even in CI. Now it fails. Within the hour that caught
`fixed/n372`, which a change of the node's protocol had broken.

**A stray SIGKILL.** In the `race` lane the test program of `node/clients` was killed after a second, with no shortage of memory.
This kernel has 32,768 process IDs, and had used 660,000 in 28 minutes, so an ID came round about every 80 s. A signal to any thread's ID
also kills its whole process. Several bugs' scripts ended by killing every process that they had ever started, ended ones included, and other
checkouts' scripts were free to run at the time. That is the likely cause, but the sender was not seen. The scripts now kill only their live jobs.

**A wrong guess.** `fixed/n371` took 25 s, and races to kill a commit in up to six tries, so the faster disk seemed to make it need several.
With the origin's renames delayed by `strace`, the first try won 6 of 6 times, but so it did without. The script is unchanged.

Nothing else failed: `history` ran twice, `faults`, `e2e` and `known` three times, and `lab` and `unit` twice. So few runs would miss most
failures that come once in ten. `faults` never ran with 20 hosts here.

## What lanes still share

They share the kernel's loop devices, process IDs, memory and build cache. A call of `sync(2)` in one lane waits for a device that
another has hung on purpose, as `fixed/x21` does for some seconds.

## Two lanes for the race detector

`race` took 11:19 while other cores stood idle, and half of that was two packages: `origin` and `image/publish`. They now have the lane `race-long`.
Much of their time went on copying origins' reserves inside the simulated file system, since the detector maps and marks every new byte. Its copies now share unchanged files.
That took the slowest test from 68 to 32 s of processor time.

## Lanes for the scripts that measure time

The scripts in `test/known/timed` had left CI after late reads on crowded cores, so nothing held real processes to 2 s on links that are just wide enough.
They now run one at a time in the lane `timed`, with their loads and limits unchanged. These three runs had four cores of a machine whose other 28 were busy, with a load average of up to 50.
Each took under 3 minutes.

| Script | Worst read, s |
|---|---|
| N1100 | 1.01, 1.14, 1.02 |
| N1105 | 1.58, 1.69, 1.69 |
| N402 | 1.33, 1.63, 1.10 |
| N760 | 1.49, 1.52, 1.45 |
| N861 | 1.49, 1.63, 1.52 |
| N862 | 1.55, 1.51, 1.49 |
| X28 | 1.61, 1.65, 1.62 |
| N601, which wants 500 reads | 658, 660 and 786 reads |

The lane `sometimes` runs the scripts of open bugs that do not always show, in about as long. It fails only if one can no longer be set up.

## The first whole runs of 0.7.0's six lanes

[The lanes were regrouped](one-harness.md), and the daemons' tests [moved to a virtual clock](virtual-clock.md). These runs shared all 32 cores with other tests and builds, at load averages of 40 to 165.

| Run | `lint` | `unit` | `system` | `timed` | `faults` | `farms` |
|---|---|---|---|---|---|---|
| First | Failed: one file was not formatted | 22:48 | 19:26 | 8:28 | 2:57 | Failed: N2803 |
| Second | 2:57 | Failed: N2980 | 18:02 | 8:22 | 2:28 | Failed: probably N2970 |

Each of the three that came by chance had a cause outside the test that met it:

- [N2803](testing/restores.md) was the product's. A lookup that ran out of time dropped the reason that the other origin had given.
- [N2980](bugs/N2980-race-detector-crashes-in-a-bubble.md) was in Go's runtime, and came with the virtual clock.
- The history check had six reads of 3.6 s while the origins were cut in turn. The search for them found [N2970](bugs/N2970-read-sits-out-origins-probation.md), a late read that 0.6.0 has too, but did not repeat that very failure.
  The machine was so starved that making and healing a cut took up to 3 s. On such a machine the history check can still fail by X27, since it holds real processes to the real 2 s.

N2235, the silent guest, did not show in either run, and is still unexplained.

## The files have a lane of their own

With the tests of shared files under two emulated kernels, `test/files` took as long as the scripts before it, and their lane was the last to end, after over 25 minutes. They now run side by side.
