# Piece format

A storm is decided by the bytes that each host receives and by the CPU that it spends decoding them. Both are fixed
at publish, by where pieces are cut and how they are compressed.

The figures come from throwaway programs, on a shared 32-core AMD EPYC with Go 1.26 and klauspost/compress 1.20.5.
"rc1" and "rc2" are generated 4 GiB images with the holes and equal blocks of two real Debian releases, the second
rebuilt with 4% changed. Their content is synthetic, so every codec result was repeated on a tar of a real `/usr`.

## Where to cut

The first choice was the usual "16/64/256": at least 16 KiB, then end at one block in 16. Its lengths are nearly
exponential, and a read lands in a piece in proportion to its length, so the piece that a read meets is about 1.6 times the mean.
The expectation was that only a smaller mean would help. That was wrong: a narrower spread gives most of the gain.

Means over ten real boots of rc1 and two of rc2. "Stored" is an estimate, from the ratios that real boots' data
has at each piece size. "Next" is what a boot of rc2 fetches on a host that holds all that rc1's boots read.

| Least KiB, 1 in N, most KiB | Pieces a boot | Plain MB a boot | Stored MB a boot | New MB in rc2 | Next, MB |
|---|---|---|---|---|---|
| 16, 16, 256 (the start) | 9,727 | 774 | 294 | 494 | 118 |
| 8, 8, 128 | 19,405 | 722 | 285 | 367 | 92 |
| 16, 8, 256 | 15,852 | 728 | 285 | 387 | 96 |
| 32, 4, 256 | 15,854 | 715 | 282 | 375 | 92 |
| 32, 8, 256 | 11,854 | 739 | 286 | 422 | 101 |
| **48, 4, 256** | **11,898** | **731** | **284** | **429** | **100** |
| 64, 2, 256 | 10,618 | 739 | 286 | 515 | 114 |
| 64, 4, 256 | 9,578 | 746 | 287 | 487 | 109 |
| Largest hash within 7 blocks each way | 11,809 | 735 | 285 | 412 | 100 |
| Largest hash within 9 blocks each way | 9,560 | 750 | 288 | 455 | 107 |

48, 4, 256 decodes 6% less than the start and fetches 15% less for the next release, for 22% more pieces. It gets within 2% of the
plain bytes of 8, 8, 128 with 39% fewer pieces. One in 2 goes too far: after a shift, the cuts take long to fall back
into step. Cutting at local maxima is slightly better at reuse, but needs look-ahead across the segments that are cut in
parallel, which did not seem worth 4% of new bytes. These are counts; the sizes were not compared in a timed storm.

Making a hole of 1, 4 or 16 zero blocks changed none of these figures. Four keeps scattered zero blocks from
breaking data into tiny pieces.

## How to compress

100 MB of pieces sampled from each input, in MB of plain data per CPU-second. Decoding is the median of five
alternating runs; the machine was busy and runs differ by 20% or more, so the zstd levels decode alike.

| Codec | `/usr`: ratio | encode | decode | rc1: ratio | encode | decode |
|---|---|---|---|---|---|---|
| zstd fastest | 2.47 | 123 | 1,001 | 2.26 | 99 | 879 |
| zstd default (the start) | 2.59 | 92 | 987 | 2.30 | 66 | 898 |
| zstd default, always entropy-coding literals | 2.59 | 99 | 1,005 | 2.30 | 58 | 786 |
| zstd default, literals not entropy-coded | 2.41 | 99 | 1,350 | 1.87 | 78 | 1,442 |
| **zstd better** | **2.64** | **63** | **1,023** | **2.40** | **62** | **860** |
| zstd better, literals not entropy-coded | 2.44 | 85 | 1,482 | 1.93 | 63 | 1,891 |
| zstd best | 2.74 | 19 | 974 | 2.46 | 14 | 970 |
| lz4 | 2.03 | 172 | 3,171 | 1.69 | 136 | 3,011 |
| lz4 high compression | 2.25 | 44 | 2,884 | 1.82 | 57 | 3,269 |
| s2 better | 2.18 | 179 | 1,259 | 1.75 | 170 | 1,802 |

"Better" takes 2 to 4% off the wire and costs hosts nothing. It is the highest level that fits
[the publishing budget](publish.md); "best" would take three to four times as long again.

The faster decoders lose at 1 Gb/s. For a boot of 731 MB at the `/usr` figures, lz4's high compression saves 0.46 s of one core
but adds 47 MB, which is 0.38 s of a link that is the bottleneck, and each of those bytes is also encrypted, hashed and cached. At
10 Gb/s that sum favours lz4. It was not tried in a storm; the codec byte leaves room for it.

Decoding into a buffer of exactly the plain size ran at 815 against 987 MB/s (729 against 898 on rc1), because the decoder then
uses its careful copy loop. Hence the spare bytes in `piece.BufferSize`.

The start, with 16, 16, 256 and zstd's default, is commit da633a2, "Add publish: raw, qcow2 and pipes, on all cores".
Its successor is 892c7d3, "Cut more even pieces, compress them harder, and write packs in parallel". rc1 went from 1,444 to 1,383 MB, and rc2's
addition from 216 to 181 MB.

## The index

- Pages are not compressed. They are mostly hashes, and this way a library upgrade cannot change the digest of an image whose
  pieces are already stored.
- Leaves end where a name says so, and hold relative offsets, so releases share the leaves of unchanged regions.
- Concurrent lookups of one page each ask the swarm, which merges them. Merging in the index would have made a guest's read
  wait at a prefetch's urgency, or fail with another caller's cancellation.
- A lookup in parsed pages takes no lock and allocates nothing: 0.57 µs at random offsets in 13 GB
  (`go test ./internal/image/index -bench TryLookup`).

## Settings that decode faster

A host's largest cost in a storm is zstd, at about 1 CPU-s a boot. The question was whether the publisher could lower it at the
same size. The table has MB of plain data a second on one busy core, as the best of nine alternating runs over about 40 MB of pieces. Runs
differ by 15%. "Files" is an eighth of a real `/usr`, with each file starting on a block.

| Encoder | rc1: size | encode | decode | Files: size | encode | decode |
|---|---|---|---|---|---|---|
| zstd better | | 41 | 1,141 | | 48 | 1,107 |
| zstd default | +4.4% | 108 | 1,111 | +1.3% | 124 | 1,153 |
| zstd fastest | +6.3% | 165 | 1,103 | +5.4% | 217 | 1,168 |
| zstd fastest, always entropy-coding literals | +6.3% | 166 | 1,068 | +5.4% | 198 | 1,223 |
| zstd better, literals not entropy-coded | +24.5% | 57 | 2,087 | +7.7% | 52 | 1,579 |
| zstd better, pieces of at least 16 KiB | +0.1% | | 1,002 | +3.1% | | 966 |
| zstd better, pieces of at least 112 KiB | +0.3% | | 1,300 | -1.3% | | 1,445 |
| "planes", our own format | -0.4% | 229 | 2,245 | 0.0% | 155 | 2,261 |

No setting of zstd decodes faster at the same size. The library has no setting for the shortest match. The two rows for piece sizes
were not alternated with the rest; larger pieces would also make a boot read more, and would share nothing with stored releases.
C's zstd decoded rc1's data at 916 MB/s on the same core, so the library is not the limit.

**The floor is about half of zstd's time.** "planes" cuts data into literals and matches as zstd does, but gathers each field into a plane
of bytes with its own Huffman code, so that decoding is two plain loops. Commit 0401cd6 adds it, 7beb6ab has its benchmark, and 161bcd2
removes it. In Go alone it decoded no faster than zstd's assembly, although three times as fast had been expected: the compiler
spent ten instructions on a symbol. With both loops in AVX2 and BMI assembly it decoded 1.6 to 2 times as fast, which would save a
boot about 0.45 CPU-s. With a longer shortest match it decoded only about 5% faster, for up to 2.5% more bytes of real files. It was dropped because it would be a stored format for
good, with assembly and a Go twin to keep in step, and no assembly for other processors.
