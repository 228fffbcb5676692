# The history check

Each package's tests were written with its code, and share its assumptions. This check's promises were listed from the design
and the docs alone, by a model that wrote none of the product. The implementation was read afterwards, to plant bugs and to
learn when a cache may evict. [docs/promises.md](../docs/promises.md) describes the result.

## Seeing syncs

SIGKILL keeps the page cache, so killing a process shows nothing about promise 2, or the second half of 5.

| Option | Verdict |
|---|---|
| A block device that drops writes | Not built: it needs root and a kernel module |
| A shadow copy of each file, updated at each sync | Not built: it must track reused inodes and what a killed process left unsynced, and it never keeps part of an unsynced write |
| Journal every operation, and replay it into `crashfs` | Chosen. `crashfs` already tears and reorders, and carries unsynced data across a plain kill |

The price is memory and replay time: the test holds every machine's disk, and was at 3.8 GB in a soak. Under the race detector
the replay outlasts the test's patience, so the package is not run with it.

A piece that is advertised early is exposed only for the length of one sync. So a sync takes 10 ms here, and the power goes when
an advertisement arrives. The cache is searched before the node restarts, since a running node would soon fetch the piece again.

## Judging reads

Each written sector names its guest, its write and its place, so the record holds what a sector equals, not its bytes. That keeps
two million reads in memory. Each sector is a regular register. Two reads beside one unfinished write may see new and then old
data; the promises do not forbid it.

## What it found

| Run | Finding |
|---|---|
| The first, 72 s | One flipped byte in an origin's `peers.json` made a ghost peer, which blocked every `gc`. The run passed: only its log showed it. The file now has a checksum, and a run ends with a `gc` that must work |
| Both long soaks | An origin refilling an empty disk wrote removed names one by one, 75 ms each, and outlasted SIGTERM by 15 s. See "Write an empty origin's tombstones concurrently, and stop on request" |
| Both long soaks | A host that heard no origin for 0.5 s attached, from memory, an image collected minutes before. Its guest got EIO after 60 s. Hosts now keep the removed names |

The soaks, on a busy 32-core machine, all before the last two fixes:

| Seed | Length | Faults | VMs | Reads | Wrong bytes or lost writes | Result |
|---|---|---|---|---|---|---|
| 1 | 18 min | 394 | 2,425 | 1,822,929 | 0 | Failed on the last two findings |
| 2 | 21 min | 457 | 2,676 | 2,097,803 | 0 | Failed on the same |
| 3 | 6 min | 107 | 609 | 473,021 | 0 | Passed, with attaching from memory as a stated limit. Slowest read with a deadline: 821 ms |

The check describes 12 violations of a promise at most. In the long soaks all 12 were on images attached from memory, and
further ones were not examined. Over the quarters of seed 2, a host's median memory was 231, 235, 235 and 236 MB, with 58 to 60
descriptors; an origin's was 67, 75, 71 and 74 MB, with 62 to 66.

## Mistakes in the check itself

- A broken connection was excused only during its node's restart. On 2 cores a guest slept through a whole restart, and met the
  break later. It is now excused if the node ended after that connection was made.
- A failed `gc` may have removed any image with three newer ones. Refused attempts to reuse old names made those look newer, so in
  the long soaks nearly every image counted as possibly removed: 114 attaches were judged for 2,676 VMs. After the fix it was 560
  for 609. The counts of cases judged, printed by every run, gave it away.
- The lying peer first changed a frame's length without its body. Hosts dropped the link as malformed, and the skipped hash
  check showed no wrong byte. Lies now decode cleanly.
- The skipped hash check then escaped promise 1 in 1 run of 12 (seed 287678712), and was caught only under promise 2. The origins
  lied for about 3 s at a time, by one bit in half of the pieces, and the guests' random reads had to meet such a bit. Lies in index
  pages probably made that rarer, since they stall a guest or fail its read. In that plant's run the origins now lie from their
  start, in the data and never in the index, and one more guest reads a whole image. The assertion is unchanged, and so are the lies
  of the run without planted bugs. That plant was then caught in 12 runs of 12. In one control run, with the same origins and
  hosts that do check hashes, reads failed and promise 1 held.
