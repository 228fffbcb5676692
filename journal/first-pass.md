# The publisher's kernel time

## The problem

[On separate machines](where-the-time-goes.md), a next release of 30 GB cost its publisher 36 to 59 CPU-s, half or more of them in the kernel,
where 21 should do. Nobody had profiled it, and the guess was the first touch of memory.

## What the profile showed

The guess was wrong. The file lay on tmpfs, and `perf` over a next release of 4 GB there gave:

| Share of the publisher's time | What | Why |
|---|---|---|
| 18% and 7% | Copying pages, and finding them | The file was read **twice**. A store through a mapping moves no time on tmpfs, so it had [the third proof](proving-sources.md) |
| 7% and 2% | Moving pages to the active list, under one lock | The first reading of a new file does that for every page |
| 2%, on one core and before any other could start | `SEEK_HOLE` | tmpfs visits every page up to the next hole. At that rate, 30 GB take 0.9 s |

The second reading also began only when the first had ended, so nothing overlapped it.

## What changed

- **One reading.** Whoever writes after a read lease was granted has opened the file since. At the end, either a second lease is refused, or inotify has
  reported the close, which the kernel does before it stops counting the writer. If neither shows anybody, the second reading is left out. Otherwise it runs
  as before, so a QEMU that only tries its locks still fails no publish. A memfd's creator need show in neither, so a file without a name is still read twice.
  Not tried: ZFS, which keeps two readings, and a writer that comes through overlayfs on a kernel that reports nothing for the layer below.
- **Holes are found by probing** with `SEEK_DATA`, in steps that double up to 8 MiB.

## Results

`bench/rebuild.sh` on `gen:16GiB` in tmpfs, with the publisher on 8 threads of an idle machine and two origins on 16 others. The runs alternated. The new build, ef83c461,
also had the origins' shared rereading and direct sending, so only the kernel's time is this change's alone.

| | 7247799c | ef83c461 |
|---|---|---|
| Until bootable, s | 3.74, 3.99, 3.32 | 3.13, 2.90, 2.85 |
| The publisher's CPU-s in the kernel | 5.6, 6.0, 5.1 | 3.6, 3.6, 3.5 |
| Its own CPU-s | 16.9, 17.8, 14.9 | 17.2, 16.1, 16.3 |

By itself, on 4 GB and four busy cores, one run under `perf` went from 4.2 s and 3.1 kernel CPU-s to 3.2 s and 2.0.

The publisher now keeps 6.6 to 6.9 of its 8 threads busy, so **it is bound by its processors**, and what is left is hashing and compressing. In the profile, zstd took
over a quarter of the time, and BLAKE3 and XXH3 a fifth. At this rate 30 GB take about 5.1 s on 8 such threads, which is twice the estimate of 2.7. It was not run on separate machines.
Only [following the build](following-the-build.md) takes that work off the wait.

## What lost

**Mapping the file,** in the hope of avoiding both the copy and the active list. `bench/firstpass` (46e7f540) reads or maps 2 GiB on four busy cores:

| First pass over a new file, two runs | GB/s | Kernel CPU-s for each GB |
|---|---|---|
| tmpfs, read | 6.5, 6.6 | 0.33, 0.29 |
| tmpfs, mapped and populated | 3.3, 3.6 | 0.31, 0.28 |
| ext4, read | 10.2, 10.5 | 0.14, 0.13 |
| ext4, mapped and populated | 4.3, 4.8 | 0.24, 0.21 |

So a file in ext4's page cache is cheaper to publish than one in tmpfs.
