# Fewer bytes for a rebuild

## The problem

A rebuilt image has nearly the same files, but each block that changes spoils a piece of 60 KiB. Two cures were built: cutting directories apart, and *recipes*, which refer to old blocks.

The images are two runs of `mmdebstrap` for Debian 12, with a compiler, Python and a kernel. The second has three more packages. Each has 1 GB of data.
ext4 was filled by `mke2fs -d`. XFS and NTFS were mounted, the second by ntfs-3g, and filled by `tar` in the order of the names. The generated pair is that of the storms' `landing`.

## Stored MB that are new, or that must cross a link

| Design | ext4 | XFS | NTFS | Generated |
|---|---|---|---|---|
| 7247799c | 47 | 38 | 144 | 187 |
| Directories and inodes of all three cut apart (2384eabc) | **21** | 37 | 145 | |
| ext4's alone, and recipes with an index of every block (counted) | 18.0 | 20.5 | 22 | 66 |
| **The same, with an index of each piece's first and last block** (counted) | 18.0 | 22.3 | 59 | 70 |
| The same, with donors from the same place beside the nearest unchanged piece (counted) | 18.3 | 26.7 | 115 | 67 |

Each design wins where the other does little, so both stay. Only the cuts shrink what is stored, compressed and fetched by hosts. Only recipes help other file systems.
XFS's and NTFS's blocks were taken out of the cuts again, since they gained nothing. Finding donors by place needs no stored index, but lost on NTFS. An index of every block
would be about eight times as large.

## The cuts

A record's `cutting` is now 2. The old rules stay, as one condition: a repeat cuts as its image was cut, even with its index lost, and a delta as its base was. So an overlay on an
image of 0.6.0 is as quick as before, and its digest can differ from that of a whole reading under a new name. The first rebuild after the upgrade took 61 MB in place of 47, once.
With the real programs, an image of 7247799c was repaired from empty packs and took an overlay, and 7247799c repeated an image of the new cutting.

A piece can now end because of the block *after* it. A delta must therefore start one block earlier. The test of 400 random deltas passed without that, and so there is a direct one.

## Recipes

The publisher sends the hashes of a batch's blocks to one origin, which looks up donors, reads them, and answers with plans. The publisher offers those donors to every origin,
which reads them too and spares them from `gc`. Each origin then puts the piece together, compresses it, and compares its name. If that fails, the publish is repeated without recipes.

The index is a file for each writer, keyed by the pieces' names. It need not follow packs or `gc`, and only the newest two million pieces are kept. **A store from 0.6.0 has none,**
so recipes there find only pieces that were written since.

Recipes cost both ends processor time, so they are used only after a batch has waited 60 ms to be written, and an origin gives no plans while its verifiers hold a stream up.
That rule at first timed a batch's whole way, and took a publisher that was short of processors for a slow link: 2.81 s against 1.79. It now misjudges less often, but still does.

`bench/rebuild.sh`, in seconds until bootable, with everything on four cores of a busy machine:

| Links into the origins | Image | 7247799c | With the cuts | With recipes too |
|---|---|---|---|---|
| 100 Mb/s, one run | ext4 | 4.15 | 2.05 | 1.84 |
| | XFS | 3.29 | 3.29 | 2.07 |
| | NTFS | 12.00 | 11.95 | 7.43 |
| 200 Mb/s | NTFS | | 6.18, 6.17, 6.09 | 4.42, 4.39, 4.53 |
| No limit | NTFS | | 2.14, 2.43, 1.75 | 2.76, 1.47, 1.60 |

## `landing` misses its target

On 32 idle cores, in alternating runs. The new build, ef83c461, had all of that day's changes. The first run of 7247799c met a busy host.

| | 7247799c | ef83c461 | Target |
|---|---|---|---|
| Until attach, s | 4.63, 3.74, 3.88 | 2.90, 3.01, 3.04 | 0.5; it is 0.78 |
| The whole wait, s | 16.56, 11.12, 10.64 | 10.57, 10.41, 10.30 | 0.7; it is 0.94 |
| An origin's peak memory, MB | 146, 106, 100 | 424, 433, 413 | |

The link's floor for 70 MB is 1.1 s, so the recipes are far from theirs, and the cause is not established. A trace on a slow link showed that a batch spends up to 0.5 s on its two further round trips,
which queue behind the pieces. With eight batches under way, that alone could explain it, so there are now 24 once the link is slow. In one pair of busy runs at 200 Mb/s that gave 5.7 s against 6.3.
Donors' buffers also had the largest size, and now have their own. **Neither change has been measured on `landing`.** Other suspects are the relay, which shares the origins' outgoing links with the hosts and the plans,
and the origins' rule of crowding. A later [timeline](landing-timeline.md) measured these.
