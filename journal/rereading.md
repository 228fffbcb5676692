# One rereading for all, dealt among the origins

## The problem

Before a name is bound, every piece that the image reuses must have been read from a device ([X113](bugs/X113-bootable-before-whole.md)). In 0.6.0 (7247799c) that cost far more than it had to:

- Each lease had its own proof, so 16 commits of one base read it 16 times, and a release shared the disk with them.
- The name waited for one origin to read everything, while the other read the same pieces.
- The reading stopped whenever any guest's read was on the disk, down to a floor of 50 MB/s. For the 27 GB that an image of 80 GB stores, that is 9 minutes.
- Each check walked the whole index twice.

A standing scrub cannot replace the reading: rot that came since would spend the name.

## The design

`rereader.go` and `deal.go` in `internal/image/store` have the rules.

**One reader for the store** (0b982146). A proof asks for a set of rows. The store reads them in turns of 4 MB, eight at once, and a turn counts for every proof that began before it. So no reading is ever
older than the publish that relies on it. A release's turns come first, and cancel the others'. Among the rest, the next turn goes to the need that has longest gone without one that served it. Plain
arrival order would also share the reading, but a small image would wait behind a large one. Plain round robin would have each newcomer start its own pass.

**The deal.** Three ways were weighed, and the last was built.

| Option | Why not |
|---|---|
| By the hash of a piece's name | Every other piece is left out, and a reading of 1 MiB windows then covers the whole pack anyway |
| Stripes of the image, assigned beforehand | A prototype gave an overlay's origins 2.1 and 2.7 GB. Equal bytes are still wrong if one disk is slow or busy. A raw file's index is not known until the end |
| **The origins begin at opposite ends of their packs, and tell each other what they have read** | Chosen. They meet where their speeds put them, at 16 bytes a piece on the wire |

No origin is responsible for a part, so no part can be forgotten. An origin passes the check only if it has read or heard of each piece, and one that hears nothing reads everything. That is also the whole
rolling upgrade: 0.6.0 ignores `dealt`, and refuses `/readings`. Another origin's word counts only while its lease lasts, never once the upload has dropped an origin (N3232), and never toward *safe*.

Promise 6 now says that each reused piece has been read by an origin, where it said that one origin had read them all. A name is spent on a lost piece only if it has rotted on one origin and the other loses its disk, as before.

**Yielding by latency.** The origin times its reads for hosts, now also the direct ones, which it had not counted. A release's rereading waits only while those take over 40 ms or the process is starved.
Other rereading waits from 10 ms, or when the processors are contended. The floor of 50 MB/s stays.

**Places** (6ebbcdbc, N3040). With all that built, a release beside 16 commits still took 2.3 to 2.5 s, against 1.2 when idle. We guessed at the disk's queue. In fact the commits had the farm's key, and so took all 16 places for uploads.
Commits now have places of their own, and up to 256 can wait for one reading.

It deleted the proof's flag for every piece of the store, its lock, and the second walk.

## Figures

All are on four cores of a busy machine unless they say otherwise, in turns with 7247799c, and every run is listed. The disks are [`bench/device`](../bench/device/main.go), which runs on the same cores.

### Beside load

`bench/busy-origin.sh 2GiB`: one origin on a disk of 1 ms and 1 GB/s, and an overlay of 1 MiB. Seconds until it is bootable. The floor is 0.90, and with the guests' bytes 1.04.

| | 7247799c | Now | Now over idle; the target is 1.5 |
|---|---|---|---|
| Idle | 1.09, 1.25, 1.10 | 0.98, 1.03, 0.99 | |
| Beside 16 commits | 16.1, 15.4, 15.4 | 1.03, 1.07, 1.08 | 1.05, 1.04, 1.09 |
| Those commits' MB from the disk, with the release's | 15,205 each time | 1,054, 1,222, 1,127 | |
| Beside 16 guests, each asking for 100 uncached reads a second | 18.5, 18.4, 18.6 | 1.25, 1.61, 1.49 | 1.28, **1.56, 1.51** |
| The reads a second that they got | 1,588, 1,593, 1,557 | 1,558, 1,438, 1,395 | |
| Their worst read, in ms | 75, 42, 67 | 36, 48, 45 | |

Ten other runs beside the guests took 1.24 to 1.70 s, with a median of 1.47, over idle ones of 0.98 to 1.08. The slow ones came when the machine was busiest, and the guests then got as few as 1,044 reads a second. So that target is met only narrowly.

**On a disk made of nbdkit and nbdfuse it is missed.** There, on 32 cores, the release took 7.2, 4.5 and 8.3 s beside the guests, against 1.5, 1.3 and 1.5 when idle, and 7247799c took 20.3, 20.5 and 20.2. The guests' worst read was 158 ms.
That disk gives 650 MB/s over its one connection, and gave the guests only 1,036 to 1,223 reads a second even beside 0.6.0's floor. So it is probably near its limit with the guests alone, and the rereading then rightly yields. We did not measure that limit.
Beside 16 commits it had 1.57, 1.61 and 1.51 s, and 7247799c 13.6, 15.8 and 13.2.

### Two origins

`DISK=200 MBIT=10000 bench/changes.sh 3GiB 123 base raw`, which has 4% new. **The target names 16 GiB on disks of 1 GB/s, and that was not run.** This is a fifth of both, so the disks take as long, and the publisher's part is smaller.

| Seconds | 7247799c | Now | Ratio; the target is 0.5 |
|---|---|---|---|
| An overlay is bootable | 6.89, 6.94, 6.97 | 3.54, 3.55, 3.57 | **0.51** |
| It is safe | 7.00, 7.04, 7.08 | 7.19, 7.23, 7.28 | 1.03 |
| A raw file is bootable | 7.15, 7.21, 7.42 | 4.21, 4.16, 4.15 | **0.58** |
| It is safe | 7.31, 7.38, 7.52 | 7.10, 7.11, 7.11 | 0.96 |

With two disks, 0.5 is the roofline itself. A raw file's pieces become known in batches, and the origins meet once in each, where both read the 32 MB that are under way. That probably explains its further 0.6 s, and would take a fifth as long on the faster disks.

### The bookkeeping

These gains are shared with [the store's notes of what an index uses](the-piece-table-on-disk.md), which the proof now calls once.

| | 7247799c | Now |
|---|---|---|
| The origin's CPU-s for a commit of 4 KiB on 80 GB (`bench/year -only commit`; the first and a second, one run each) | 7.90, 7.67 | 0.69, 0.67 |
| Seconds from the publisher's last read until bootable, with 500,000 tiny pieces, as many as 30 GB has | 1.38, 1.26 | 0.46, 0.53, 0.42, 0.41 |

In the last of those, closing the packs took 0.13 s, the checks 0.24, and the log and the records 0.03. The checks for *whole* and for the deal run side by side.

## Hosts that read their shares: built, and taken out

At 80 GB two disks of 1 GB/s still need 13.5 s, and the publisher about 8.5. So rereading still decides the wait, and we tried what scales with the farm (ccac6979, taken out in ef83c461). The first origin dealt what was still unread to
each piece's delegate in one rack. Each host read those pieces from its cache, and its answer was heard like another origin's.

`DISK=100 HOSTS=2 IDLE=1 MBIT=10000 bench/changes.sh 2GiB 10 base`:

| Seconds | Origins alone | With hosts | With hosts, of which one did not answer |
|---|---|---|---|
| Bootable | 4.87, 5.14 | 1.20, 1.22, 1.83 | 4.23 |
| Safe | 9.30, 9.59 | 9.49, 9.74, 9.87 | 11.63 |

- **It is the only design that beats the disks.** With 400 hosts, each would read 68 MB of an image of 80 GB.
- **Half of the hosts gain nothing.** Shares are dealt by hash, so what they leave is scattered, and the origins read through the gaps. Misses must go to another rack, which the prototype did only if there was one.
- **It weakens promise 6,** which is why it is out. Today no fault of any host can spend a name. With it, rot on both origins and one lying host would, and so would a cache that is emptied before the origins have mended from it.
  An overlay's publisher could not even repair that. The prototype also read through the hosts' page caches.
- *Safe* comes no sooner, and so neither do the tags.

If that trade is ever wanted, a host should answer with the checksum of the stored bytes, which the origin has in its sums, two racks should vouch for each piece, and hosts should spare those pieces until the image is safe.

## What did not pay

| Change | Beside the guests, in turns | Outcome |
|---|---|---|
| Four turns at once, for a shorter queue | 1.72, 1.68, 1.78, 1.74, against 1.64, 1.70, 1.50, 1.52. The guests got 1,460 reads a second, against 1,060 | Dropped |
| Not yielding when starved | 1.65, 1.82, 1.89, 1.74, and the guests got 750 | Dropped |
| Reading the next pack's table ahead | 1.60, 1.40, 1.23, 1.21, against 1.55, 1.35, 1.30, 1.24 | Within the runs' range, so dropped |

The first arrangement of three origins had them start at 0, the end and the middle. Two then finished the second half early, and one of those followed the first through the same packs. Pairs now share a part of their own.

## The check

`TestNoNameIsSpentOverRot` in the history check rots pieces where each origin begins and ends. It holds the publish up, runs `gc` and `backup`, and kills the publisher and origins. With origins planted that each leave the reading to the other, it reports the spent name.
`TestRotSpendsNoNameWhileOnlyOneOriginIsUpgraded` does the like with one origin of 0.6.0.

The planted case failed once, and then passed 37 times. One cause was its set-up (N3231), which took a piece for reused if the next release had its surroundings. With 5 seeds of 250, such as 534610515,
the last such piece was cut otherwise, so the bug had no rot to miss. The set-up now publishes the next release into a scratch store, and looks there. [A second cause](testing/spends.md) was an origin that read the release again as it started. We had first suspected two other readings that could find the rot:
the making of recipes, and the proof's slow path after any loss. The planted build has neither.
