# What a plan costs the origin

`test/history -harsh -seed 31` failed on promise 8: an origin's median memory went from 65 to 93 MB. [third-check.md](third-check.md) had blamed the
compiling of plans, without a profile.

## The cause

The run was repeated with the origin writing its runtime's figures every second, and a heap profile every 30 s. It failed again, from 63 to 93 MB.

| Suspect | Finding |
|---|---|
| A live heap that follows images or commits | No. It kept coming back to between 8 and 14 MiB. Two maps did keep an entry for every image ever seen, but those are small |
| libzstd, or malloc's arenas | No. Anonymous memory never exceeded what the Go runtime held |
| Garbage that is not given back | Only for seconds |
| Bursts | Yes. The origin allocated 65 GiB in 14 minutes, its live heap reached 821 MiB, and its memory 1,568 MB |

Compiling was 58% of those bytes. It held every entry of one index, or of two and a map of each one's names, and nearly all of that was for pieces that
nobody had read. The guess had missed another 33%: the store's own walks, which check a new image, choose its parent and mark for `gc`. Each walk filled its
index's cache with 16 MB of leaves that nobody would read again, and allocated 140 bytes for every piece.

## Compiling

| Option | Verdict |
|---|---|
| Size the slice of entries beforehand | Not built. It saves the regrowth, but 1.1 million entries still take 53 MB for each index, and their maps more |
| Keep parsed indexes between compilations | Not built. It turns a burst into memory that is always held |
| **Read only the leaves that boots touched or that changed** | Chosen |

A boot's offsets are numbered, sorted, and looked up one leaf at a time in reused memory. To inherit, both images become rows of 8-byte keys, in which a leaf that both
have is one item and is not read. Shared leaves beside a changed one are read all the same, so the rules for changed runs needed no new case.

Two things could now differ. A plan lists the index pages above places that boots read, and no longer those above other copies of a hot piece. And a changed piece whose only
twin lies in an unread leaf counts as new. On the two real layouts with their seven traces, all four plans (each image's own, and each inheriting from the other) are the same
as before, byte for byte.

`BenchmarkCompile` makes a plan from 32 boots of 11,000 pieces all over the image, with its index in memory. Old and new took turns three times, on 4 cores of a busy machine, so the
times are rough. The old is 3eb0f9a and the new 7316c5c.

| Image | Boots | Before, ms | After, ms | Allocated before, MiB | After |
|---|---|---|---|---|---|
| 30 GB, 400,000 pieces | Its own | 200, 274, 434 | 58, 87, 102 | 177 | 19 |
| | Its parent's; 4 pieces changed | 444, 534, 756 | 71, 104, 130 | 380 | 20 |
| | Its parent's; every leaf changed | 448, 522, 867 | 125, 253, 291 | 380 | 43 |
| 1.1 million pieces | Its own | 466, 539, 823 | 79, 85, 122 | 451 | 19 |
| | Its parent's; 4 pieces changed | 1,191, 1,526, 1,738 | 105, 113, 140 | 1,081 | 22 |
| | Its parent's; every leaf changed | 1,071, 1,199, 2,057 | 312, 420, 620 | 1,081 | 85 |

What is left follows the boots, plus about 60 bytes for each piece of a changed leaf. A store also allocates and hashes each page that is read, which is 15 MB for a whole index of 30 GB.
Plans are no longer passed through zstd: on the real images it gave up on every page, and its encoders were 0.8 GiB of the run's garbage.

## Walking

`Index.Walk` now parses each leaf into the same memory and caches none, and the store reads pages into one buffer. No caller had used the cached leaves. A walk of 50,000 pieces allocated
7.2 MB, and now under 1.

## Compiling less, and keeping less

- Each commit was compiled when it arrived, and again after each pause in its parent's hand-ins. Now only releases are compiled unasked. A commit's first attach waits for its plan, for the time above.
- Finding what a hand-in affects read every record once for each ancestor of each image. It now reads them once.
- The 64 kept plans were one list, so one image's versions pushed out another's only plan, which was then compiled again. Latest and replaced plans now have a list each, of 48 and 8 MiB.
  Expiring replaced plans by age was considered, but a host that is placing an image may wait long between naming a plan and fetching it.
- `gc` now drops all that the origin knows of an image's boots and plans, and a change is forgotten once no plan can have missed it.

With all of this, the same run's origin allocated 6.9 GiB in 12 minutes. Its live heap reached 29 MiB, and its memory 84 MB. The changes were not run apart. By the first profile, compiling and walking
account for at most 37 and 21 GiB of what was saved. [third-check.md](third-check.md#the-origins-memory-and-a-new-disk-that-fills) lists the runs.
