# What writes and flushes cost a boot

On 400 separate machines a median guest waited 0.9 s a boot for its writes and flushes, and over 2 s on the slowest machines. A
durable disk now waits 8 to 23% less, which is far from half. A disk of `run` waits for no device at all.

Times are from an idle virtual machine of 32 cores (AMD EPYC) with a virtio disk that has a write cache and no FUA. *Plain* is its
ext4 without a journal. *Journalled* is ext4 on a loop device with direct I/O on top of that. Rivals ran alternately.

Since these figures were taken, each flush also [syncs the mark](bugs/X2-damaged-tail-unnoticed.md), and each write
[lengthens a receipt](bugs/N1-restart-hides-failed-sync.md).

## The work

A recorded boot makes about 1,450 writes and 610 flushes, one at a time. Some 540 flushes have something new, and two thirds of those
follow a single write, mostly 4 KiB: the guest's own journal writes its blocks, flushes, writes a commit block, and flushes again.
The median flush comes 21 µs of thinking after its write.

Counted on the journalled disk, for the boot `rc1/01` (1,556 writes of 49 MB, 652 flushes) through a node of efbb8a3:

| | A write | A flush | The boot |
|---|---|---|---|
| System calls | 6: `ppoll`, `read`, two `epoll_ctl`, `pwrite`, `write` | 7, with `fdatasync` and the mark's `pwrite` | |
| Hand-offs between goroutines | 0 | 0 | |
| Sleeps | 1, for the next request | 3: the request, the data, the cache flush | 6,300 context switches |
| Device operations | 0 | 2 | 618 cache flushes, about as many writes, 70 MB |
| Journal commits | 0 | 0, unless the zeros ahead have run out | 38 |
| Page faults | | | 4,500, with the replay's reading back |

So most of what one would try first was already there: one sync a flush, no hand-off, and no metadata in 93% of the syncs.

## The roofline

A flush needs a write and then a cache flush, one after the other, and promise 5 allows no less. A C program replayed the boot
`rc2-rebuilt/21` (27 MB, 553 syncs) onto a file, with 60 µs added between requests. Milliseconds of waiting, in three runs:

| Design | Plain | Journalled | Device operations, plain |
|---|---|---|---|
| Append | 266, 210, 246 | 738, 698, 773 | 1,660 to 2,200 |
| 1 MiB of zeros ahead, as in efbb8a3 | 157, 128, 203 | 281, 265, 287 | 1,350 |
| A file that is all zeros beforehand, which is what recycled segments could give | 136, 117, 148 | 272, 255, 274 | 1,340 |
| The same without the mark | 116, 120, 128 | 245, 273, 260 | 1,250 |
| The same with one `O_DIRECT` and `O_DSYNC` write a flush: **the floor for a sync that starts at the flush** | 112, 111, 127 | 240, 244, 260 | 1,250 |
| Zeros beforehand, and writeback started after every write | 83, 66, 78 | 208, 157, 213 | 2,150 |
| The same with records aligned to pages | 90, 66, 80 | 196, 210, 209 | 2,150 |

efbb8a3's design is 15 to 40% above the floor. The 2,050 round trips through the socket add another 170 ms, which is why even a disk
that never syncs waits for half as long as a durable one.

## Designs

`BenchmarkBoot` replays recorded boots on the overlay alone, with the same 60 µs between requests.

| Design | Milliseconds, plain; journalled | Verdict |
|---|---|---|
| efbb8a3 | 173, 214, 239; 339, 326, 359 | |
| Write and sync the zeros in the background, once the guest has paused for 2 ms | 185, 167, 217; 322, 293, 354 | Within the noise, as the table above predicts. Removed |
| On top of that, start a whole sync on another goroutine after the first write since a flush | 199, 207, 214; 316, 345, 358 | The flush then sleeps on a lock, and the hand-offs cost what the head start gains |
| On top of that, start writeback after the first two writes since a flush | 140, 121, 166; 265, 314, 328 | Gains, but a third of its writes are in vain |
| Recycled segments | Not built | At most 5 to 25%, and a deleted disk's data would stay on the host |
| `O_DIRECT` | Not built | An acknowledged write must survive the process, so the device would be waited for at every write. On a busy machine that took about 1.5 times as long. With FUA it might save one operation of the two, but no such device was at hand |

Writeback that starts in vain is worse than it looks here. Records share pages, so the sync must wait for the early write before it can
write that page again: three operations in a row in place of two. On a disk that takes 1 ms, one wrong guess costs what ten right ones
gain. And cloud disks are sold by the operation. So the guess must be good. Per boot of `rc1`, which has 533 syncs:

| Start writeback after | Right | In vain |
|---|---|---|
| The first write since a flush | 367 | 166 |
| The first two | 474 | 225 |
| A write of a size and place in its batch that has lately been flushed | 454 | 191 |
| A write that begins where the last flushed one ended | 378 | 21 |
| **Where one of the last two ended** | 426 | 27 |
| One of the last four | 439 | 37 |

The boots of `rc2-rebuilt` give 433 and 35. A counter stops the guessing for a guest that does not behave so. The generated boots of
`lab` flush at random, and gain nothing.

By itself, in `BenchmarkBoot`, this took 209, 184 and 196 ms to 171, 143 and 174 (plain), and 323, 322 and 304 to 279, 282 and 319
(journalled). The gain cannot exceed the time between a write's reply and its flush. With no thinking between them and a quick client it
was nothing on the plain disk, and `fio --fsync=1` made 3,400 sequential writes a second in place of 3,800, with overlapping ranges. A
guest behind QEMU leaves a longer gap, but none was measured.

Each overlay also grew its own buffer for records, in small steps, which was 43% of the page faults. The buffers are now shared. That
saves about 800 faults a boot and up to 1 MiB an overlay, and no time that could be measured.

## A disk that is not synced

`Options.Unsynced` runs the same code over a file system whose syncs do nothing. Skipping the flush altogether would have been as quick,
but the mark would stand still. With it moving, a restarted node still refuses an overlay that has lost what the guest flushed, and no
descriptor is held for a sync that never comes. `MakeDurable` turns the syncs on, and then syncs every file by name. A boot's 610 flushes
take 2 to 3 ms in all.

## Through a node

`bench/flushes.sh` gives the median boot's wait. Five alternating runs of seven boots; milliseconds, with the median of the five first:

| | Plain | Journalled |
|---|---|---|
| efbb8a3 | **341**: 349, 341, 325, 352, 322 | **437**: 454, 468, 413, 400, 437 |
| Now, without early writeback (but with cores kept awake) | **331**: 345, 395, 312, 331, 296 | **381**: 629, 445, 321, 337, 381 |
| Now, `attach` | **313**: 322, 410, 313, 307, 290 | **335**: 458, 398, 289, 335, 334 |
| Now, `run` | **177**: 192, 207, 176, 177, 173 | **174**: 209, 188, 160, 170, 174 |

The first two runs were disturbed by the machine's neighbours. None of this was measured on the machines that gave 0.9 s.
