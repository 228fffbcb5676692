# Standalone runs, the pool of workers, the file's relay and publishing

A tester who had written none of this read the changes since 399a21d, and then tried them on real processes. The machine was crowded, with a load of 70 to 100,
so the times here are no measurements. No wrong byte, lost write or hang was found. Six other faults were. Each was reproduced with real programs, and is fixed.

## What did not hold

| Fault | Cause | Fix and test |
|---|---|---|
| `fetch-log` printed 3.6 MB of a log of 31 MB, and exited 0, when a piece was lost. It printed nothing for a link, and also exited 0 | `debugfs` exits 0 after a failed read | Whatever `debugfs` complains of is a failure, and only a regular file is printed. `TestTheLogExamplePrintsAWholeFileOrFails` |
| During `publish --early`, a standalone guest got `EIO`, and `export` exited 1 and called the image damaged. A host's guest read it well | Readers ask at the idle urgency, for which an origin does not pull from the publisher. They took the refusal as final | A guest's read asks again as bulk, for up to five minutes. An export waits as long for the image to be safe, and else exits 75. `TestAGuestGetsAPieceThatOnlyAnEarlyPublisherHas`, `TestAnExportWaitsForAnEarlyImagesUpload` |
| Of three standalone runs that were stopped for 305 s, as by Ctrl-Z, two failed every read in flight when they went on. None did after the fix | The reader took its own pause for the origins' silence | Silence is counted in the watcher's ticks, and no longer by the clock. `TestAPauseOfTheReaderIsNotTheOriginsSilence` |
| A standalone guest got `ENOSPC` after 32 MiB, on a disk of 550 MiB of which 504 were cached pieces | A cache gave up only the segments that it knew, and another run had written these. A segment that another run has open would not have freed its space either | The folder as a whole gives way, and a segment is emptied before it is deleted. `TestASharedFolderGivesWayWhoeverHoldsItsSegments` |
| After one signal to a program that waited on `{file}`, `serve-files` took a whole core until the node answered | go-fuse does not know the pipeline's requests. It answered the interrupt with `EAGAIN`, and the kernel repeated it 15,000 to 44,000 times a second | The relay drops interrupts, which the file never heeded. `TestAnInterruptGetsNoReply` |
| `--cache-dir .` deleted the user's own `runs/7/node` | It looked like what a killed run leaves | That folder is now `sb-node`. `TestAReaderBootsAGuestWithNoNodeAndNoRoot` |

The second fix has a cost: a standalone guest's read of a piece that is lost for good now fails after five minutes, where it failed at once. A host waits too.
Asking the origins for the image's stage would tell the two cases apart, but every waiting read would then list the catalogue. An export does ask, once a second for all of its pieces.
It does not pull from the publisher, whose link would then carry the image twice.

A user's own `pieces/*.seg` under `--cache-dir` was deleted as a damaged segment. The cache now touches only names of its own form. A run whose cache folder is deleted under it, which the manual forbids,
reads rightly but waits 15 s for its own node at its end.

## What held

The checking client keeps a copy of the disk. It has up to 12 requests in flight, of 1 byte to 3 MiB at any offset, and compares every read.

| Trial | Result |
|---|---|
| Three libnbd clients, and four files (direct, buffered, mapped, and under a loop device), through 34 kills, restarts and pauses of the node | 1.0 million requests were right, and so was each whole disk afterwards. The same held through 21 faults under the race detector, which reported nothing |
| 120 stuck clients at a time, which read no replies or stop within a request, beside four deep `fio` queues, `fio --verify` on a file, and two checking clients | Those two waited at most 0.10 s, or 0.75 s with one thread. The node peaked at 199 MiB of 256, and closed the connections. Under the race detector, departed clients piled up to a disk's limit of 64, and on two cores some were still being worked off 18 s later |
| Eight hosts with small caches, and standalone runs, through 69 kills and pauses of hosts, kills of the origin, and damage to caches | Every byte was right, and no request failed |
| 36 standalone runs, six at a time with different limits and between killed ones, on one cache that was cut, overwritten and deleted throughout | Every byte was right, and nothing was left but pieces |
| A standalone run under KILL and HUP, inside another, on a full disk, and with odd characters in its folder | No guest or mount was left, and reads worked. Its job inherits the same limits, signals and descriptors as under a node |
| A file on a full disk, a read-only one, and the end of one of 3 TiB | The right errors and bytes |
| 65 publishes of sizes around a piece's and a window's: from a file, a pipe, gzip and qcow2, early or not, on 1 to 9 threads. Six commits and six overlays of up to 3,000 scattered writes | Each export equalled its source |
| `--early` with a `TMPDIR` that fills | Exit 1 with no name bound, and the repeat succeeded |

The kept samples of `Closest`, and the changes to origins' uplinks and the grid, were not tried beyond these runs. Whole guests ran only in the project's own tests and the scripts below.

## Scripts for earlier bugs

Of 199, 185 held at d36a67fb, as many as [before](dense-hosts.md). Three attach more disks than their budget holds. Two mix releases whose control protocols differ.
Three expect `gc` to free data at once where it now waits or keeps a trash. Six assume the catalogue as it was before [one log](../one-log.md).

## Are the steadied tests as strict?

[These changes](../unsteady-tests.md) were read beside the tests that they replaced. No limit was raised. Three cover less:

- `TestPlantedBugsAreCaught` has the same eight cases, and now a control for seven. But it no longer shows that the random load finds them.
- `TestAReaderBootsAGuestWithNoNodeAndNoRoot` repeats its run until one needs no origin. So it would pass a cache that keeps only a part of each run's pieces.
- `TestAThousandHostsInABrowser` no longer fails if the server is too slow for the page.

The scripts in `test/known/timed` run only with `-sometimes`, so CI does not run them.
N760's script is now among them, so each half of its fix was switched off. Without the reservation, `TestReadsMeetTheirDeadlineBesideANearAndAFarOrigin` fails three of its four cases.
If a pong clears a suspect, that test passes at 1.73 s, but the scheduler's scenario `health` fails.

## A gain that a large new region undoes

Since e20b6d30, a quiet host fetches a release's hot pieces while other hosts are busy. But an index page with only new pieces still waits for calm, for up to 30 s,
in one of eight readers. In the package's fixture at 8cf4b521, 106 hot pieces were queued behind seven such pages, and none behind eight. This costs only time.

## Images read in place, and other late changes

These were tested at d275dc53. No wrong byte, loss or false success was found. Each digest was compared with that of `qemu-img convert -O raw`.
QEMU 7.2 made all the images, so none came from VMware, Hyper-V or VirtualBox.

| VMDK, VHD, VHDX and VDI | Result |
|---|---|
| 35 images of 13 subformats and options, from 1,536 bytes to 5 GiB and a sector, with holes, zeroed clusters and split extents | All equal |
| A VMDK child, smaller and larger qcow2 overlays, tar, gzip and standard input | All equal |
| 200 flipped bits in headers and tables | 117 equal, 83 refused |
| Each state of a VHDX block, and the flag of a parent | States 4 and 7 and the flag refused, the rest equal |
| 48 truncations | 42 refused. Six lost only a footer or padding, and were equal |
| 24 writes or truncations, 40 to 250 ms after a publish began | 16 refused. The eight latest gave the unchanged file's digest |

**The [verify during an early upload](../unsteady-tests.md) was reproduced by an origin's death,** twice, in a scene that was not kept. The publish exited 75, `verify` of that
origin's store said that no origin supplied the missing pieces, and a repeat made the image whole. The committed scene passed 14 times of 14.
A loss from a confirmed or tagged image is still a violation. But the excuse ignores the cause and the exit code, and does not ask whether another origin had the pieces.
So it would hide a repair that fails wrongly for an unfinished early image alone.

Direct reads, the cache's file names, the two queues of leaves and `SetReport` were only read, and their tests run ten times with `-race`.
A direct read returns its buffer only after the kernel has finished and the bytes are copied out. If a host's clock is set back while it has two check-ins open,
`SetReport` dropped its reports until one of them ended or the clock caught up. It now orders reports by the check-ins that brought them, and reads no date.
