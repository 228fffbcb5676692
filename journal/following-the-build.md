# Following the build

## The problem

A publish began when its file was complete, and is [bound by its processors](first-pass.md) or by a link. During the build, the link and the origins are idle.

## The design

`publish FILE -- BUILDER...` runs the builder under the supervisor of `run`, and meanwhile *drafts* the file. A draft cuts parts of 8 MiB as a publish would, and sends
the pieces that the destination lacks. Its questions also start the origins' rereading. When the builder has exited with 0, the file is opened, read whole and proven like any other.
The draft only answers that reading's questions, so no rule of the draft can change what the name stands for.

- **The last reading skips BLAKE3.** The draft remembers each piece's content under an XXH3-128 with a random seed and the piece's offset. That is the kind of sum by which
  two readings of a file are already compared.
- **No host hears of a draft,** since hosts learn of pieces only from index leaves, and a draft writes none. The price is that hosts begin to fetch only during the last reading.
- **What to read.** Parts that turn from holes into data come first, one look of 40 ms later. Nothing shows an overwrite, so a sweep reads the file again for an eighth of the time,
  while its stamp keeps moving. A draft stops once it has seen twice the file's size in different content.
- **An old file** is left alone until its stamp moves. A builder that then overwrites it in place has its old bytes sent to the origins, where `gc` frees them.
- **The lease** is taken only when the file first has data, since an origin has 16. The name, the key and the parent are checked before the build, under a short one.
  If the upload fails during the build, the finished file is published anew, and the builder is not run again.

## Leftovers

A builder can exit with 0 while its child still writes. Ending that child, as `run` does, would leave half a file with no writer, which the proof accepts.
Refusing every leftover would refuse builders that start an agent. So `publish` waits while leftovers live and the file has changed within 5 s. It then ends them, and
fails if one had the file open for writing, or if the file has changed again. It also fails if one is still in the publish's session, as a forgotten `&` is and an agent is not.
At first such a job was only ended, and the half that it had written got the name (N3230). A daemon that is quiet for 5 s and would have written afterwards is still ended, and the file is published as it stands.

## Results

`bench/rebuild.sh` with the real ext4 rebuild of [fewer-bytes](fewer-bytes.md), which has 1 GB of data. The links into the origins had 100 Mb/s, and everything shared four cores of a busy machine.
These are seconds from the builder's end until bootable, in three alternating runs at e5d2933a.

| Builder | 7247799c, afterwards | Now, afterwards | Now, following | The build: alone; followed |
|---|---|---|---|---|
| `qemu-img convert -r 300M` | 4.12, 4.09, 4.11 | 1.87, 1.76, 1.81 | **0.28, 0.41, 0.31** | 3.10; 3.14 to 3.18 |
| `mke2fs -d` | 4.08, 4.17, 4.03 | 1.79, 1.75, 1.79 | **0.31, 0.37, 0.34** | 3.20 to 3.79; 3.52 to 3.73 |

By itself that is 0.16 to 0.23. **The target of 0.25 for 16 GiB is not measured:** the idle machine lacked `qemu-img`. Its floor is one reading with XXH3, which should be under a second on 8 cores.

With no limit on the links, `gen:3GiB` from `qemu-img convert -r 400M` was bootable after 0.26, 0.95 and 0.66 s, against 2.47, 1.81 and 2.25 for 7247799c. That is 0.29 by the medians, on cores that were very crowded.

Following costs processor time. Beside `mke2fs`, which fills many block groups at once, a profile gave the publisher about 2.7 CPU-s, against 0.9 for a publish afterwards. The draft also takes
an estimated 200 bytes of memory for each piece.

## Wrong guesses, and what was left out

- That rereading half-filled parts at every look was what cost so much. Putting those under the sweep's share changed little, and stayed only as a bound. The figure had included the builder's own time.
- Drafting a qcow2 file. Its tables may be written last, and compressed clusters would all be waste. It is published after the build.
- Following a file that the builder writes under another name, and renames at the end. It is right, and gains nothing.
