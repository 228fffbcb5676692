# A small flush takes one sync

This overturns the zeros ahead of the log ([overlay.md](overlay.md)), the guessing of flushes ([flushes.md](flushes.md)), and the finding of
[X2](bugs/X2-damaged-tail-unnoticed.md) that a flush needs two syncs in a row.

## The problem

On separate machines a guest [waited 0.45 s a boot](where-the-time-goes.md) for flushes, and since [every disk is synced](every-disk-is-synced.md)
a plain `run` pays that too. A boot has about 560 flushes with something new. Half of them carry 4 KiB, and 97% at most 256 KiB. Each synced the log and then the mark,
which is four operations of the device in a row.

## Sharing a sync among disks

The plan was to let many disks share one sync. A throwaway C program tried the designs first: each thread writes 8 KiB and flushes it, 300 times, with a pause of up to 4 ms
before every other one. These are the mean µs of a flush, from one run on an idle 32-core VM, whose ext4 has no journal and whose virtio disk has a write cache.

| A flush syncs | 1 disk | 2 | 16 | 32 |
|---|---|---|---|---|
| Its log, then its mark, as before | 416 | 448 | 1,030 | 1,618 |
| Its log, then one file of all disks' marks, in groups | 475 | 451 | 1,324 | 1,818 |
| A copy in one journal for all disks, then one mark, in groups | 488 | 528 | 966 | 1,548 |
| A copy in one journal for all disks, with no mark, in groups | 242 | 263 | 559 | 973 |
| **A copy in a journal of its own, with no mark** | **292** | **253** | **513** | **790** |
| The same with `O_DIRECT` and `O_DSYNC` | 268 | 264 | 629 | 879 |
| Only its log, which is the floor and would reopen X2 | 198 | 236 | 542 | 897 |

**Sharing gained nothing. The whole gain is in dropping the second sync.** The likely reason is that the block layer already merges the cache flushes that are waiting.
On a busy machine, one run had the shared marks at 0.57 of the first row with 16 disks, but a journal for each disk at 0.23.
So no sync is shared among disks, and none was built into the product. A disk's folder stays whole by itself, one disk's failure or bulk cannot reach another's flush,
and the concurrent flushes of one disk share a sync as before.

## The design

The mark had to follow the log because a record that is not sound may be torn or damaged. A record spans sectors, and what a torn one leaves is anything at all.
But the device writes a sector whole. If every sector has a checksum and a log position of its own, and the file was filled with such sectors beforehand, then a torn
write leaves only sound sectors, some with old positions. A sector that is not sound is damage. Nothing needs to come second.

So the mark's file grows to 1 MiB, and a small flush copies the log's new bytes into its next sectors and syncs that file alone. That is an overwrite, with no metadata.
A large flush, a new segment or a full WAL takes the old way, which empties the WAL: 42 of the 573 flushes of `rc1/01`. Opening copies the WAL back to the log.
[The format's page](../docs/formats/overlay.md#mark-with-a-wal-version-1) has the bytes.

- **The copy is checked.** It is read back from the page cache, and the kernel may have failed to write those pages and dropped them. Unchecked, a flush would vouch for zeros.
- **It lies in the mark's file,** so it needs no descriptor or name, and cannot go missing by itself.
- **It is made at the ninth small flush,** and never on tmpfs. The zeros had depended on how long a sync took, which made tests take either path by chance.
- **Opening and closing remove it.** A torn flush leaves sound sectors whose positions the next run uses again for other bytes.

It deleted the zeros, the guesser, and `vfs.File.StartSync`.

## What it gains

`BenchmarkBoot` replays `rc1/01` on the overlay alone. The builds ran at the same time on one busy disk, three times. Times are in ms.

| | Flushes | Of those, the 42 slow ones | Writes |
|---|---|---|---|
| Before | 552, 389, 391 | | 104, 94, 92 |
| **The WAL** | **446, 326, 316** | 116, 88, 97 | **83, 71, 72** |
| And writeback is started after every 256 KiB | 423, 313, 310 | 91, 66, 82 | 93, 87, 79 |

That is 0.82, and not the half that the first table suggests. The guesser had already hidden most first writes, and the large flushes carry three quarters of the bytes.
Starting writeback gave the writes most of what it took from the flushes, so it was not kept.

Through a node, fio wrote with `--fsync=1` at depth 1, by turns with 7247799c on that disk. These are writes a second, from two sittings:

| Size | 7247799c | The WAL |
|---|---|---|
| 4 KiB | 1,668, 1,118, 1,688; 2,248, 2,155, 1,777 | 1,777, 1,919, 1,622; 3,522, 2,939, 3,084 |
| 128 KiB | 770, 1,049, 1,151; 1,295, 1,057, 561 | 842, 829, 675; 1,017, 889, 864 |

In the first sitting the new node kept no processors awake. **Flushes of 128 KiB were about a fifth slower by the medians,** until [the WAL got larger folios](testing/flushes.md#flushes-of-128-kib). The WAL takes only seven of them before the log is synced.
Five more runs gave 0.75 of 7247799c's rate. Sending such flushes past the WAL gave 0.68, since the log no longer has zeros ahead. A larger WAL, or zeros for that case alone, was not tried.
In those two sittings, unflushed writes of 128 KiB at depth 16 ran at 0.77 and 0.94 of 7247799c's rate. They never reach the WAL, and the cause was not found.

**A boot under plain `run` is not shown to be as quick as in 0.6.0,** and hardly can be, since it still waits about 0.3 s for a device that 0.6.0 skipped. The one comparison, by `bench/jobs.sh`, ran on a VM whose host withheld
1,100 CPU-s in two minutes. Two jobs took 7.4 and 5.5 s against 5.4 and 5.4, and sixteen took 18.4 and 15.5 against 11.1 and 16.5.

## What it costs

- Small flushes are written twice, as they were with the zeros.
- A damaged sector among the WAL's flushes refuses the disk, as a damaged mark does, even if the log is whole. Damage to the log within those flushes is now repaired.
- 0.6.0 refuses a disk that has a WAL. That is only one which 0.7.0 did not close.
- After a power loss, opening may need up to 1 MiB of room for the log.
- A failure of the kernel's own writeback of the log is reported at the next large flush, and not at the next flush. The flushes in between are safe in the WAL.

`wal_test.go` crashes and fails every step of writing and of restoring on `crashfs`, loses power six times in a row, and damages the WAL throughout.
