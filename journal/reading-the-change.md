# Reading only what has changed

## The problem

Once a name is bootable before the origins reread its pieces, the farm waits for the publisher. That read the whole disk, even
when a qcow2 overlay's tables said that 96% of it was a file that had been published an hour before. So the wait grew with the image.

## The digest of a whole reading

`commit` already read only changed ranges, but it ends a piece wherever a range ends. The same disk then has two digests, and a repeat
from the flattened file is refused as other bytes. So a delta must cut as a whole reading does.

Cutting has no memory between pieces. From an offset where neither the new disk nor the base has a piece open, equal bytes give equal pieces.
The base's index shows such offsets: each piece's start, and anywhere 16 KiB into a hole. A changed range is widened to two of them, and
then read on, through a *seam*, until the new cuts have no piece open at one. Each segment reads its seam in parallel, on the guess that a
piece began with it. The one goroutine that cuts lengthens the seam if the guess was wrong. In a long run of one repeated block the two series of cuts may
never meet, and the seam then runs, on one core, to the end of that run.

The base must itself have been cut that way. A record's `commit` flag cannot say so, since tagging clears it. So records have `cutting`, and
`--base` on an image without it fetches all of that image.

## The proof

The [rule](proving-sources.md) is unchanged: unread bytes have the kernel's guarantee, stretched from one publish to the next. A note records the stamp
under which a file was proven, and the same for every file below it. These doubts each lead to a whole reading:

| Doubt | Answer |
|---|---|
| A stamp says nothing about a time when the file system was not mounted. A crash can keep a write and lose its stamp, and reproducible builds repeat inodes and times. | A note holds for one boot and one mount. The mount is known by the inode of its folder in `/sys/fs`. A mount ID would differ in each container, and is unique only since Linux 6.8. |
| A write that is only in the page cache leaves its blocks shared. | FIEMAP syncs first, but only for a file that shares blocks at all. |
| Defragmenting moves blocks and no stamp. | The new file is mapped before and after the old one. |
| Btrfs gives all of a compressed extent one address, and the realtime device of XFS has addresses of its own. | Only plain shared extents on the main device count. |
| Another user could forge a note. | A folder that others can write has no notes. |
| A reused piece has rotted, or an origin lacks it. | The destination rereads the whole image before success. The command then runs again without notes. |

qcow2 does not record its backing file's content, and `--base` first rested on the user's word. That [published corrupt disks](bugs/X104-wrong-base-publishes-corrupt-disk.md).
Now the backing file is compared with the base, or its name has the base's digest. A tag is refused.

Reflink copies of qcow2 files are compared too, table by table, since copying and customising is how most such images are built.

## Results

`bench/changes.sh`, with everything on the same 8 cores, the publisher at 1 Gb/s, and the origins' stores on tmpfs, which spares bd3661c a slow rereading.
The change is new data, 1 MiB at a time in random places. Every run is listed, in seconds. An overlay had the same digest with either build.

| Case | bd3661c | Bootable | Safe |
|---|---|---|---|
| 4% overlay on 2 GB | 0.77, 0.73, 0.84 | 0.43, 0.43, 0.47 | 0.52, 0.53, 0.59 |
| The same with `--base` | | 0.46, 0.47, 0.45 | 0.57, 0.59, 0.55 |
| 4% overlay on 4 GB, with four filled hosts | 1.72, 1.69 | 0.87, 0.79, 0.83 | 1.81, 1.04, 1.31 |
| The 2 GB overlay, timed just before the next row | | 0.52, 0.46, 0.51 | 0.62, 0.56, 0.61 |
| The same change on 20 GB | | 0.65, 0.68, 0.72 | 1.38, 1.41, 1.56 |
| `commit` of that change on 2 GB | 0.76, 0.82, 0.87 | 1.71, 1.67, 1.72 | The same |

Ten times the image takes 1.33 times as long, where the aim was 1.5. At 4 GB, eight guests' whole wait was 5.42, 5.01 and 5.50 s, over warm boots of 4.29, 4.25 and 4.35.
That is **1.26, 1.18 and 1.26, so the aim of 1.25 is just missed**; bd3661c had 1.48 and 1.44. The floor is the link, for which the new pieces need about 0.55 s, or 1.13.

That ratio grows with the change, and **at 8 GB it is 1.46**. These later runs of 674b3e4f also tried two ways round the link:

| Case | Design | Bootable | Whole wait over a warm boot |
|---|---|---|---|
| 2 GB, two hosts | The default | 0.47, 0.49 | 1.12, 1.14 |
| | Level 9 of zstd (4b7ed0cc) | 0.52, 0.47 | 1.17, 1.14 |
| | `--early` | 0.32, 0.31 | 1.11, 1.08 |
| 8 GB with `--base`, one host | The default | 1.69, 1.71, 1.73 | 1.46, 1.45, 1.48 |
| | `--early` | 1.24, 1.63, 1.57 | 1.35, 1.47, 1.41 |

At 8 GB the change packs into about 140 MB, for which the link needs 1.15 s. So the floor is 1.28, which is above the aim. `--early` should avoid that floor, since the publisher's 5 CPU-s
need only 0.65 s of 8 cores. Why it gained so little was not found. One guess is that its finds and index pages queue behind the bulk.

The row for `commit` includes about 1 s for which the origins, just started, took no change. [Without that](testing/stages-and-changes.md#the-slow-commit) it is no slower than bd3661c's.

## What was tried

- **Rereading the base from the start,** as `commit` does. A 2 GB overlay was bootable in 0.60 s with it and 0.48 without, and a 20 GB one in 1.01 and 0.81 (one run each).
  Safe came at 0.65 and 0.60 s, and at 1.58 and 1.69. So only a publish with one stage reads ahead.
- **Not asking about the base's own index pages, with 128 in flight** (in cb74d68, and out in f78850a). The guess was that those round trips made the large image slower. At 20 GB it
  was bootable in 0.66, 0.71 and 0.73 s, against 0.65, 0.68 and 0.72. It was taken out.
- **Taking over whole leaves unfetched** was not built. Scattered changes touch most leaves, and the index of 20 GB has arrived after 0.16 to 0.19 s, beside the upload.

Of the 0.2 s that ten times the image adds, half is three walks of the index on the origins: to see that it is whole, to choose its parent, and to record it. Making the base the parent
would save one, but daily overlays on an image that nobody boots would then inherit no boots.

## Whole readings

The rebuilt Debian layout (4.3 GB, with 3.4 GB of data and 0.4 GB new) takes the publisher about 5 CPU-s. Compressing the new tenth is over a third of that, copying out of the page cache
15%, and BLAKE3 12%. So 8 cores need 0.6 s, and there was little to gain but in what ran serially:

- A checksum on tmpfs began only after the published reading. A reading never returns two versions of a block, so the two can run together in any order.
- The checksum read and hashed in turn, and read holes, which fills the page cache with zeros.
- The second reading waited for all its readers at every 16 MiB, and the first copied each block twice.
- One core compressed all of a 16 MiB segment.

Seconds into a store on tmpfs, on 8 cores, alternating. The changes were not timed apart. SHA-256 alone needs 2.4 s for this file, at the 1.8 GB/s of `openssl speed`.

| Source | Before | After |
|---|---|---|
| A local file | 1.05, 1.01 | 0.92, 1.00, 0.95 |
| Not in the page cache, where `dd` took 1.43 | 1.32, 1.51 | 1.38, 1.48, 1.55 |
| With `--sha256` | 3.19, 4.78 | 2.83, 3.08, 3.01 |
| On tmpfs | 1.32, 1.31 | 1.06, 1.18, 1.12 |
| On tmpfs, with `--sha256` | 3.82, 3.84 | 3.01, 3.29, 3.14 |

A raw file of 30 GB with 4% new, not in the page cache, was bootable in 12.1 and 10.7 s, and safe in 13.7 and 12.1. One direct `dd` of it took 13.9 s.
**bd3661c was quicker, at 10.5 and 9.3 s.** User time was the same, and system time was 21 to 26 CPU-s against 10 to 11. bd3661c ran second in each pair, on a VM whose
new memory is dear, but whether that explains it was not tested. [Later runs](source-times.md#a-raw-file-that-is-not-in-the-page-cache) suggest that it explains most.

This also closed a gap. The stamp was checked before the checksum had ended, so a file that got the right bytes just then could pass with the wrong ones published.
