# The piece table on disk, and what an image uses

On 7247799c, an origin's upkeep grew with all that it had stored. With 300 releases of 80 GB, `gc` took 1,158 s and held a publish up
for 526 s. A start took 183 s until every image could be tagged, and memory peaked at 3.7 GiB. There were two causes. Every task
looked up every entry of every index, which is 390 million look-ups for 16.8 million pieces. And each new pack copied the whole table.

[The formats](../docs/formats/store.md) and `image/store/doc.go` describe the result. This entry has the reasons.

## The table

It is a few sorted runs. New packs make a small run in memory, and the origin merges runs into immutable files with a checksum in each
block of 1 KiB. A look-up in a file takes one `pread`, since the first 4 bytes of each block are in memory. A store of under 131,072
pieces saves nothing.

These were rejected by reasoning, and **were not built or measured**:

| Option | Why not |
|---|---|
| bbolt | It maps its file and changes it in place, so two stores made with `cp -al` would corrupt each other. Its data pages have no checksums, a writer locks other processes out, and the crashing file system cannot run it. |
| Pebble | It locks its folder for one process, but `verify`, `backup` and `publish --store` open a store beside the origin. Its log and manifest are appended to, which hard links share. Its keys are deleted one by one, where we drop a pack's rows by forgetting the pack. |
| Mapped runs | A goroutine in a page fault cannot be stopped, so a slow disk would stall the whole origin, with its Raft, at the next garbage collection. A bad sector would be a signal. |

Roaring bitmaps are used for all sets of rows.

**A wrong guess:** that a `pread` from the page cache would take 0.6 µs. A whole look-up took 2.2 µs, against 0.3 in memory, and a publish looks
each piece up about five times. Three changes followed (6bad6375). A caller that needs only one copy stops at the first. Runs with up to
1.5 million rows in all stay in memory. And the last 2 million entries that were found in files are recalled, since a release is mostly the
pieces of the last. The finder also lost its second look-up, because a hint's entry now says where the piece is.

These are processor seconds for the 1.3 million pieces of one release, the first time and the second, in single runs:

| | The table in memory | Now |
|---|---|---|
| Finding by content, in a store of 1 release | 2.7, 2.0 | 1.2, 1.2 |
| The same with 300 | 6.4, 2.9 | 4.3, 1.8 |
| Looking up by name, with 1 | 0.5, 0.5 | 0.6, 0.6 |
| The same with 300 | 0.4, 0.4 | **3.5, 1.2** |

So in a large store each pass by name costs a publish 0.8 CPU-s more, and the first after a restart 3 more. That is with the table in
the page cache. A table that must come from the device was not measured.

## What an image uses

| Unit | Verdict |
|---|---|
| A bitmap for each image, made from its parent's | It cannot be exact without counts, since a piece of a dropped leaf may be used elsewhere in the image. 50,000 commits would each have a large file. |
| A bitmap for each leaf | A year of scattered changes would make 11 million. |
| A bitmap for each page above the leaves | A commit of 4 KiB would look up a million pieces. |
| **A bitmap for each section of about 32 leaves, cut by the leaves' names** | Chosen. An image of 80 GB has 80. The 300 releases have 2,844 in all, in 12 MB. |

An image needs no file of its own: its three upper pages name its sections. A section's file names packs together with their tables'
hashes, so it is true wherever it is found, and needs no log, no generation and no sync. When `gc` rewrites a pack, it translates the
sections' rows. Otherwise one rewritten pack of the first release would cost a look-up for every piece of every section that touches it.

## gc

The sections only nominate packs. A guard then takes the names of the pieces that would go from the packs' own tables, and compares them
with every distinct page of the images that stay. That keeps `gc` proportional to the store and not to the change, which we accepted:
it takes about 3 CPU-s with 300 releases, no publish waits for it, and no mistake in the bookkeeping can free a piece. It also kept the refusal
beside a damaged page. Two tests plant a wrong section and a wrong run under sound checksums.

The guard remembers what it has seen, so in a pause it compares only the leases' new answers and the new records. The scan of the table, which finds
pieces with two copies, first took 4.7 s of cache misses. Passing over the packs that are all needed took `gc` from 7.1 to 3.2 s (a3c501a1).

`verify`, and so `backup`, read each distinct page once and use no section.

## A first image

**A wrong guess:** that the leases and the table were what took 4 GiB. With both rebuilt, 490 GB still took 5,292 MiB. A stream was committed
every 512 MiB, and the benchmark's tiny pieces never reached that. Committing also every 65,536 pieces (6c7f48dd) made it 628 MiB. Real pieces
would have been committed often all along, so for them the gain is only that of the table.

## Figures

`bench/year` made these on a machine with a load of about 60 on its cores. Its pieces are tiny, so they leave out the reading of real ones.
Each release has 4% new pieces in four stretches. The figures include the other changes to origins since 7247799c.

A tenth of the size, on two cores, in alternating runs:

| | 7247799c | Now |
|---|---|---|
| 30 releases: `gc` after one `rm`, s | 153, 160, 128 | 2.1, 1.6, 1.4 |
| The longest publish beside it, s | exit 75, 52, 51 | 0.69, 0.44, 0.35 |
| From a restart until all can be tagged, s | 28, 29, 25 | 0.33, 0.26, 0.20 |
| The same for the first start, s | 22, 31, 19 | 20, 17, 18 |
| Peak memory in that start, MiB | 338, 331, 327 | 333, 351, 309 |
| After a restart, publishes and `gc`, MiB | 857, 915, 857 | 70, 68, 66 |
| 11 releases: `backup --reuse` of its own backup, s | 24, 27, 26 | 4.2, 4.7, 4.7 |
| A first commit of 4 KiB on 8 GB, CPU-s | 0.73, 1.02, 0.87 | 0.17, 0.17, 0.13 |

The full size, on four cores, in single runs unless it says otherwise. The figures for 7247799c are from the earlier study, on other cores and with fewer packs:

| | 7247799c | Now |
|---|---|---|
| 300 releases: `gc` after one `rm` | 1,158 s | 5.3 s |
| The longest publish beside it | 526 s | 0.31 s |
| From a restart until all can be tagged | 183 s | 0.47 s |
| The same for the first start, which migrates | 183 s | 69, 76 s |
| Peak memory in that start; after a restart, publishes and `gc` | 1.9; 3.7 GiB | 461; 174 MiB |
| 108 releases: `backup --reuse` | 259 s | 18.3 to 19.3 s, in four runs |
| A commit of 4 KiB on 80 GB | 8 CPU-s | 0.59 to 0.76, in four |
| A first image of 490 GB | 4 GiB | 628 MiB |

An earlier build, on cores that tests shared, took 138 s to migrate, 2.7 s to restart and 38 s for `gc`, with a publish of 3.8 s beside it.

**Scattered changes cost more.** With 30 releases whose new pieces lie in 2,600 stretches, so that they share few pages, one run took 44 s to
migrate, 0.45 s to restart and 8.1 s for `gc`. The longest publish beside that took 0.95 s. In proportion, `gc` would take 80 s with 300 such
releases, which misses the aim of a fiftieth. The guard must read the 50 MB of pages that each has.

With 4,400 releases of 0.2% new pieces each, in a year's number of packs, one run took 133 s to migrate, 7.5 s to restart and 50 s for `gc`. The
longest publish beside that took 0.24 s, and memory peaked at 629 MiB. A year with 4% new, which has 230 million pieces, did not fit on the disk.

In a migration of the 300 releases, the origin was killed five times, at 0.7 to 6 s. At the next start, jobs read the newest and the oldest release
after 3.0 and 3.4 s, and `verify` then passed.

## What it costs

- The table takes 66 bytes of disk for each piece, and twice that during the largest merge.
- One bad block has the whole run read again from its packs. Meanwhile publishes wait, as do the reads that need that block. Reading all of
  the 300 releases' tables takes 3 s from the page cache.
- A start no longer reads the leaves or the packs' tables, so silent rot in those is found by the scrub, a read, `gc` or `verify`, like rot in a piece.
- A release whose changes are scattered has no section in common with the last, and costs 1.3 million look-ups once.
