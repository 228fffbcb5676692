# What a publish costs

[libzstd.md](libzstd.md) and [next-release.md](next-release.md) overturn two choices below: the encoder, and reading every old piece.

Publishing 30 GB took as long as the storm that followed it. The aim was half of de13a33's CPU time, publisher and origins together,
for at most 3% more bytes. A next release meets the aim for time. A first release misses it, at 0.52 to 0.69. The bytes meet it on real files only.

## Results

`bench/publish.sh rc1.raw rc2.raw` on a 32-core machine of its own, as the median and range of three alternating runs. The machine's host
disturbed some runs, so de13a33's column is from an earlier, quiet set of three. "Now" is 093af64.

| Release | To | de13a33, CPU-s | Now | Ratio | de13a33, s | Now |
|---|---|---|---|---|---|---|
| First | Two origins | 180 (180–180) | 93 (90–99) | 0.52 | 7.2 | 3.9 |
| Next | Two origins | 46 (45–47) | 22 (20–24) | 0.47 | 2.2 | 1.2 |
| First | One store | 143 (130–155) | 66 (63–106) | 0.46 | 5.0 | 3.1 |
| Next | One store | 28 (25–29) | 13 (13–14) | 0.47 | 1.6 | 0.84 |

Both releases store 4.4% more. A generated 30 GB image was published once by each build, between machines of 8 cores, before the hashers were
reused. The first release took 506 CPU-s against 737 (0.69) and 54 s against 180. The next took 81 CPU-s against 178 (0.46) and 15 s against 28, for 5.8% more bytes.

### On four busy cores

`bench/publish.sh`, with the publisher and both origins on the same 4 cores of a busy 32-core machine, and stores in memory. Each cell has
two alternating runs, in CPU-seconds. Neighbours slow zstd's "better" level more than its default.
rc1 and rc2 are the 4 GiB images of [piece-format.md](piece-format.md).

| Image | To | de13a33 | Now | Ratio | Bytes |
|---|---|---|---|---|---|
| rc1 | Two origins | 149, 157 | 91, 91 | 0.59 | +4.4% |
| rc2, after rc1 | Two origins | 43, 43 | 17, 19 | 0.42 | +4.4% |
| `gen:2GB` | Two origins | 88, 99 | 61, 61 | 0.65 | +6.0% |
| Its next release | Two origins | 19, 20 | 6.8, 8.1 | 0.38 | +6.2% |
| 828 MB of `/usr` | Two origins | 30, 30 | 18, 20 | 0.63 | +1.5% |
| The same again | Two origins | 6.0, 5.7 | 1.9, 2.3 | 0.35 | |
| rc1 | One store | 109, 102 | 51, 56 | 0.50 | +4.4% |
| rc2, after rc1 | One store | 19, 24 | 12, 12 | 0.55 | +4.4% |
| rc2, after de13a33 stored rc1 (one run) | Two origins | 43 | 36 | 0.83 | |

## A first release is compression

With the "better" level, its search for matches was 69% of a profile. Its table has 4 MB, so it lives in the cache that all cores share: the
same code ran at 130 MB/s beside quiet neighbours and at 30 beside busy ones.

| Design | Result |
|---|---|
| Huge pages under the encoder's table | No change |
| **zstd's default level** | The table above. The search is still 64% of the publisher's time, which is the floor with this library |
| "Better" for some pieces and the default for others | By arithmetic, no mix meets both aims on the generated images |
| zstd's fastest level | 5.4% more bytes of real files |
| [A format of our own](piece-format.md#settings-that-decode-faster) | rc1 took 59 CPU-s to two origins and 30 to one store, and rc2 took 14 and 7.8, for 0.3% fewer bytes (one run). It meets every aim, and was dropped as too much to maintain |
| [An encoder of our own](#an-encoder-of-our-own), for standard zstd | 79 CPU-s to two origins on 32 cores, or 0.44, for 1.1% fewer bytes. It meets both aims, and was dropped too |

The default level costs a cold boot 4 MB of real files, or 12 MB of rc1, which is 0.03 to 0.1 s at 1 Gb/s. It saves a next release of
30 GB about 9 CPU-s by arithmetic, and the guests wait for those. `--codec zstd-small` keeps the old level.

Changing the level had a trap. Publishing an image again repairs it only if a damaged piece comes out with its old name, and both levels
store the same codec byte. So an origin names the piece that it should have had, and the publisher tries each encoder until one gives
that name. The same keeps a piece's name when only some origins have it.

An origin still hashes and decodes each new piece, which with its seal is about half of its time. Taking the publisher's word would save the decoding, but one
publisher could then make a later publisher's image read wrong bytes.

### An encoder of our own

We had taken the default level to be twice as fast as "better". That holds only when cores compete for the shared cache. With one thread at work
the two are close, and on 6 cores a first release took 0.83 of de13a33's time (one run). The default level's tables still have 1.25 MB, which is more than a core's own cache.

Commit 252db5b has an encoder whose hash table has 64 KB. It writes standard frames, so no reader would have changed. The table has MB of plain data a
second on one core of a busy machine, over 40 to 50 MB of pieces, with sizes beside "better". The first two rows are from one run, and the third from a later one.

| Encoder | rc1 | Generated | Real files |
|---|---|---|---|
| "Better" | 138 | 157 | 217 |
| The default level | 165, +4.4% | 155, +6.0% | 257, +1.5% |
| Ours | 283, -1.2% | 217, -1.1% | 286, +2.1% |

Its frames of real files decoded 4% slower. Comparing three earlier places beat trying the next position: it was as fast, and 1.7% smaller on rc1.
It passed a million fuzzed inputs and the reference decoder, and `publish` decodes every piece before it sends it. Commit 6e53934 still removes it.
It is 500 lines of bit-level code that decide every piece's name for good, and the project prefers a well-kept library to this gain.

**The floor.** No setting of the library meets both aims on generated images: only "better" and above stay within 3%, and "better" is what de13a33 uses. Of the 93 CPU-s, the origins take
26. The search was 60% of the publisher's profile, so with a search that cost nothing the ratio would be about 0.3.

## A next release is recognising what is stored

Each origin read, hashed, decoded and hashed again every piece that had not changed. That was half of the total, or more.

| Design | Why, or why not |
|---|---|
| Trust the XXH3-128 hint | Collisions can be made, and guests write what is published |
| Store a strong hash of the plain bytes, and read nothing | A release could rest on a piece that had rotted. The read is only a ninth of an origin's time from the page cache |
| A keyed hash (GMAC, 6.6 GB/s) | Origins and their publishers would need one more shared secret |
| **A seal in the pack's row** | It ties the name to a strong hash of the plain bytes and a checksum of the stored ones. The piece is read, and neither hashed with SHA-256 nor decoded |

The origins went from 20 to 6.5 CPU-s for rc2. The strong hash is BLAKE3, at 3.9 GB/s against SHA-256's 1.5 on this processor; it is the slower
of the two on ARM. A seal is only a shortcut: when it does not match, the piece is checked the long way. That is also all the code that
packs of version 1 need, and it is why content that de13a33 stored gains little. Having `gc` rewrite those packs would mend that, at
the price of copying a whole store.

## Waiting

These were found by profiling and by reading the code. They were measured only together.

- Each piece went to an origin as its own HTTP/2 frame, and to its own goroutine. Shares of 512 KiB took the origins from about 24 to 20
  CPU-s in profiles of rc1 (the second wrote to disk, not memory).
- Buffers were freed in the image's order. A segment of new content takes over ten times as long as a known one, so each one stalled the rest.
- Each index page was looked up with a round trip of its own, in order. They now go in the background.
- A pack was synced only at the end, which with the last pieces took 146 ms for rc2. It is now synced every 8 MiB.
- The origins sorted their hints one after the other, before the first byte was read. They now do it together.

What remains is the link. rc2 adds 188 MB to each origin, which takes 0.3 s at 5 Gb/s and 3 s at 500 Mb/s. A piece is new if any block in it is,
so sending only the changed blocks might halve that. The origins would then have to compress, and it was not tried.

### On many cores

A next release took 6 CPU-s on 6 cores and 25 on 32, and finished no sooner. A trace of the phases showed only 0.1 s before the reading and 0.1 s after it. A profile with 32
threads then put a fifth of the time in page faults: in the page tables' lock, and in interrupting every core when a page is first read and then written.
Much of that came from a new 18 KiB BLAKE3 hasher for each piece, which made 1 GB of garbage.

| Design | Next release to one store: CPU-s | s | To two origins: CPU-s | s |
|---|---|---|---|---|
| A hasher for each piece (with our own encoder) | 25.6 | 1.28 | 26.6 | 1.42 |
| **Hashers reused** (7d1f100) | 13.0 | 0.84 | 21.6 | 1.19 |
| And the heap in huge pages (e51d65e, removed by 0621c46) | 11.2 | 0.73 | 18.9 | 0.98 |
| And segments of 1 MiB, with a queue of 64 MiB to the origins | 11.3 | 0.88 | 19.1 | 1.11 |

Huge pages are a little faster here, but need a trick on Go's heap that sometimes did not take, and the whole wait below showed no gain. A queue of
128 MiB alone changed nothing either (1.58 s against 1.66 in the storm), so the link is not yet the limit.

## Publish plus the slowest boot

The aim is 1.25 times a local disk's slowest boot, in the judge's `warm` storm with `HOSTS=8 ORIGIN_MBIT=10000`. Each row is three alternating
runs on 32 cores. In the second set the machine's host often withheld its processors, and de13a33 took 10.5, 14.5 and 28 s.

| Set | Build | Publish, s | Slowest boot, s | Sum of each run, s | Median over local |
|---|---|---|---|---|---|
| Quiet | Local disk | | 6.28 | 6.20, 6.28, 6.44 | |
| Quiet | de13a33 | 2.33 | 7.76 | 9.88, 10.09, 10.55 | 1.61 |
| Quiet | With our own encoder, and a hasher for each piece | 1.66 | 5.78 | 7.12, 7.44, 8.75 | 1.18 |
| Disturbed | Local disk | | 6.42 | 6.24, 6.42, 6.43 | |
| Disturbed | **093af64** | 1.66 | 5.96 | 7.34, 8.09, 10.46 | 1.26 |
| Disturbed | With huge pages | 1.44 | 7.28 | 7.71, 8.60, 13.88 | 1.34 |
| Disturbed | With those, small segments and a longer queue | 1.50 | 6.15 | 7.48, 7.65, 12.56 | 1.19 |

Those runs could not say on which side of the aim the build was. A later quiet set, at f0ebb52, gave 7.39, 7.08 and 7.35 s against 6.39, or 1.15; de13a33 took 9.92. The boot is already faster than the local disk's, and
[fetching during the publish](early-fetch.md) leaves it 5 MB to take from the origins. All that is over 1 is the publish.
