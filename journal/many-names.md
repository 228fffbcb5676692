# Many names, and the guess of a parent

An origin's everyday work grew with its names and releases. With 50,000 names an idle origin of 0.6.0 took 1 to 2.4 cores, and a publish
of 1 MiB 5.6 s. Beside 1,000 releases of 80 GB every plain publish failed (N2613). `bench/year` makes such stores, and has all figures
here. They are from four cores that both origins, the commands and other tests shared, on a VM with a load of about 55, so take the
ratios and not the times.

## The benchmark

It writes each pack in an empty store and moves it, and builds only the leaves that change, so that 4,400 releases take about two
minutes to make. Its packs have 5,000 pieces, as real ones do. That mattered: the earlier study put 16 releases in one pack, and so missed
that a year is 48,000 packs, and that 50,000 real commits are 50,000 packs. On such a store 0.6.0 lists the packs once for each image at
its start, and had not let the oldest be tagged after two minutes, when the run was stopped.

## Records in memory

Every record was parsed each second, and again at several steps of a publish. That also noticed every damaged, deleted and restored
file, which had to go on.

| Option | Verdict |
|---|---|
| inotify | Not built. It misses other machines, other hard links and rot, so a rereading would be needed beside it, and it is a new seam in `vfs`. |
| A database of the records | Not built. The files must stay the truth, so it would only be a second cache. 50,000 records take 12 MB. |
| The folder's time, and a few records in turn | Chosen. |

A review lists a folder unless its time has stood for 2 s across a listing, and reads 64 records in their turn. The first version read
256, which was a fifth of an idle origin's time. So an added or deleted file is noticed within a second, as before, and one that is
overwritten or rots within a second for each 64 names. Meanwhile the origin has the sound record, which the log has too.

One case would have been a wrong answer. `publish --store` can withdraw its record, and the next can bring other bytes under that name,
between two listings. The cache would then keep the first digest, which the origin could propose, and for which `gc` would keep the wrong
pieces. So every look reads the records that the log lacks, and `gc` reads all at its start, and those again in each pause. At first
each pause read all, which with 50,000 names was a third of `gc`'s processor time.

## What else grew

| What | Now |
|---|---|
| The catalogue sorted all names for each question, several times a second | It keeps the live ones in order, and sets of the open, the lacking and the strays. Every test of the catalogue compares them with those of a fresh start, after each command. |
| Each origin sent the other all its images each second, and their names again every two | Each asks for the images that it lacks, and for the profiles that have changed. In a health report, one with the same latest change names only what it lacks. 0.6.0 ignores the questions and sends all, which is still right. |
| Each plan read all records to find eight ancestors | It asks by digest. |
| `tag`, `rm` and `export` fetched each origin's inventory | They name their images. |
| A publish listed the packs about ten times | An origin takes in its own packs by name. This took a publish beside 3,125 packs from 0.25 s to 0.18 s beside 50,000. |
| Each first binding looked at every name's date, on each member in turn | The latest is remembered. It was 7% of an origin's time in publishes. |
| Every 64th entry encoded the whole catalogue under the log's lock | Only the copy is made there. The gain was not timed by itself. |
| The scrub looked through all packs each minute | It waits a minute more for each 5,000. |

These are single runs of 26a534a1 with two origins and a host. 0.6.0's figures for 50,000 are the earlier study's, with 16 commits to a
pack, and were not measured again.

| | 500 names | 50,000, 16 to a pack | 50,000, a pack each | 0.6.0: 500 | 0.6.0: 50,000 |
|---|---|---|---|---|---|
| An idle origin, share of a core | 3.8%, 3.8% | 5.4% | 8.2%, and 5.6% later | 6.5%, 7.7% | 100 to 240% |
| Median publish of 1 MiB, s | 0.10, 0.11 | 0.15 | 0.21 | 0.15, 0.15 | 5.6 |
| `tag`, s | 0.03 | 0.14 | 0.17 | 0.05, 0.06 | |
| Peak memory, with `gc --keep-last 100`, MiB | 62, 64 | 633 | 741 | 53, 54 | |

With 5,000 names, in three alternating runs beside other tests, an idle origin took 3.5, 4.1 and 3.6% of a core against 0.6.0's 37, 38
and 41%. The median publish took 0.54, 0.16 and 0.14 s against 1.63, 1.31 and 1.39.

**The idle target, 2% of a core, is missed on this machine, also with 500 names.** Most of what is left does not come from the names: half is
the Go runtime's waking and sleeping, 700 times a second, for the log's 20 ticks and 10 heartbeats and their requests. Slower ticks would
change how soon a dead leader is noticed, and were not tried. The rest of the growth is the comparing of 1,000 packs a second with their
files, the listings, and garbage collections of a larger heap. No run on a quiet machine was made.

Still linear in the names: `images` (1.0 s with 50,000), `farm` and each refresh of the live page (`farm` took 1.8 s), `inspect` (4.5 s),
`gc` (27 s), the census after each change, in the background, and the list of the trash, which every host gets whole when it changes.

## The guess of a parent (N2613)

The guess compared a sample of 4,096 pieces with that of every release, and kept 512 samples, in memory only. A missing one took a walk
of the whole index, inside a call of 10 s.

| Option | Verdict |
|---|---|
| Compare only recent and tagged releases | Not built. A branch from an old release would get a worse parent than before. |
| A small sketch of each, and full samples of the best few | Not built. It is two mechanisms, and a small image has no piece in a large one's sketch. |
| An index from sampled pieces to releases | Not built. It would take about 100 MB for a year. |
| Keep every sample, and give a comparison up early | Chosen. The guess is the same as before. |

A kept sample has 32 bits of each key and no sizes, so 8 to 16 KiB, and has a file. Releases are compared newest first, and a comparison
ends once it has missed more than the best so far, which for an old release is after a few hundred keys. The guess returns no error, and
after 5 s goes by what it has. It makes the samples of the newest eight releases itself, and a background task makes the rest.

I first left out a memory of each leaf's sampled pieces, as not worth its code. The year showed that wrong: sampling 4,400 releases after
an upgrade would have taken over ten minutes of a core. With it, a sample costs the leaves that a release changes.

In three runs, the median publish of 1 MiB beside 20 releases of 80 GB took 0.13, 0.18 and 0.13 s, and beside 2,000 it took 0.18, 0.17
and 0.14. For the two minutes of a first start on the 2,000, in which both origins read every index on the same four cores, it took
0.7 to 1.0 s. 0.6.0 was run only beside 20 and 40, where its first publish took 3.8 and 5.7 s, and the median 0.35 and 0.60.

The price is that only the newest 8,192 releases can become a parent, and that an older release cannot until it has been sampled.

## A year

This is one origin with 4,400 releases of 80 GB and 48,000 packs, in one run of 872159d2 with more packs kept open. For want of disk,
each release had 0.2% new pieces and not 4%, so the store had 13 million pieces where a real one has 230 million. **The piece table at a
real year's size is therefore not measured,** and nor are changes that are scattered over a whole image.

| | |
|---|---|
| From the first start until all can be tagged; from a restart | 133 s; 7.5 s |
| A publish of 1 MiB | 0.11 s |
| `gc` after one `rm`; the longest publish beside it | 50 s; 0.24 s |
| `backup --reuse`; `inspect`; `images` | 59 s; 13 s; 0.1 s |
| Peak memory | 629 MiB |
| Idle, in 20 s that had the scrub's listing, which is now rarer | 8.9% of a core |

It also showed that reading a late release's index opens and closes packs all the time, since its pieces lie in far more than the 256
that stayed open. An origin now keeps up to 2,048 open. That rests on the profile and on counting, and no storm has timed it.
