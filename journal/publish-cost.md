# What a publish costs

Publishing 30 GB took as long as the storm that followed it. The aim was half of de13a33's CPU time, publisher and origins together,
for at most 3% more bytes. A next release meets the aim for time. A first release misses it, at 0.6 to 0.65. The bytes meet it on real files only.

## Results

`bench/publish.sh`, with the publisher and both origins on the same 4 cores of a busy 32-core machine, and stores in memory. Each cell has
two alternating runs, in CPU-seconds. Neighbours slow zstd's "better" level more than its default, so an idle machine should show a
smaller gain for a first release. 30 GB was not run. rc1 and rc2 are the 4 GiB images of [piece-format.md](piece-format.md).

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

The default level costs a cold boot 4 MB of real files, or 12 MB of rc1, which is 0.03 to 0.1 s at 1 Gb/s. It saves a next release of
30 GB about 9 CPU-s by arithmetic, and the guests wait for those. `--codec zstd-small` keeps the old level.

Changing the level had a trap. Publishing an image again repairs it only if a damaged piece comes out with its old name, and both levels
store the same codec byte. So an origin names the piece that it should have had, and the publisher tries each encoder until one gives
that name. The same keeps a piece's name when only some origins have it.

An origin still hashes and decodes each new piece, which with its seal is about half of its time. Taking the publisher's word would save the decoding, but one
publisher could then make a later publisher's image read wrong bytes.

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

These were found by profiling and by reading the code. Their effect on many idle cores has not been measured.

- Each piece went to an origin as its own HTTP/2 frame, and to its own goroutine. Shares of 512 KiB took the origins from about 24 to 20
  CPU-s in profiles of rc1 (the second wrote to disk, not memory).
- Buffers were freed in the image's order. A segment of new content takes over ten times as long as a known one, so each one stalled the rest.
- Each index page was looked up with a round trip of its own, in order. They now go in the background.
- A pack was synced only at the end, which with the last pieces took 146 ms for rc2. It is now synced every 8 MiB.
- The origins sorted their hints one after the other, before the first byte was read. They now do it together.

What remains is the link. rc2 adds 188 MB to each origin, which takes 0.3 s at 5 Gb/s and 3 s at 500 Mb/s. A piece is new if any block in it is,
so sending only the changed blocks might halve that. The origins would then have to compress, and it was not tried.
