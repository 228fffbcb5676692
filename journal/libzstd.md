# libzstd, and the names of pieces

Compression was 80% of a first release. The aim was 0.4 to 0.6 of efbb8a3's time, for no more bytes.
[next-release.md](next-release.md) has the results for whole publishes.

## Which encoder

500 pieces of 48 to 72 KiB from each input, in MB of plain data a CPU-second. Eight copies ran on 8 cores of an idle machine, and each
figure is the median of three runs. Sizes are beside efbb8a3's encoder. "Real" is a tar of `/usr/bin` and `/usr/share`.

| Encoder | Generated | Real |
|---|---|---|
| Go library, default level (efbb8a3) | 102 | 164 |
| Go library, fastest | 136, +7.1% | 231, +4.5% |
| libzstd 1.5.7, level 1 | 273, +3.1% | 396, +2.6% |
| Level 2 | 248, +2.7% | 359, +0.7% |
| **Level 3** | **199, -0.5%** | **283, -0.5%** |
| Level 3 with tables of 128 KiB | 208, -0.4% | 300, -0.3% |
| Level 3 with matches of at least 6 bytes | 188, +0.9% | 290, +1.2% |
| Level 5 | 91, -7.5% | 118, -3.1% |

So libzstd is twice as fast at the same size, and not the three times that a first trial at level 2 had suggested. All of these decode
alike, and the C decoder is no faster than the Go one. Smaller tables would gain 5%, but the binding sets only the level.

Level 2 would save a fifth of the compressing, and cost every host 2.7% more bytes: 8 MB of a cold boot, or 0.07 s at 1 Gb/s. It
fails the rule that bytes must not grow. Level 5 would save a cold boot 9 to 22 MB, or 0.07 to 0.2 s, and add at least 20 s to a first
release of 30 GB on 8 cores and 1 s to the next. The farm waits for both, so level 3 wins. These are sums, and no storm was run for them.

Whole stores, receipts included, came out smaller by 0.4% for generated images, 0.65% and 0.56% for two sets of real files, and 0.04%
for the recorded Debian layout.

## Without a C compiler

| Way | Result |
|---|---|
| Require cgo | `go install` fails on a fresh machine |
| Translate libzstd to Go with ccgo v4 | 63,000 generated lines, which needed three edits to build and start. On a busy machine they ran at 62 MB/s beside the Go library's 114 (real files: 140 beside 122), gave other sizes than the C code, and crashed on the third input. The edits may be to blame |
| A module that is translated already | The one that we found, `modernc.org/libzstd`, could not be fetched |
| Load a shared library, or start a helper program | The packages would not be one static file. Not tried |
| **cgo if there is a compiler, and else the Go library** | Go turns cgo off by itself. The price is that two builds name new pieces differently |

Packages link statically with Debian's cross compilers. The amd64 and arm64 programs gave one digest for 100 MB of real files.

## Keeping names

A name is the hash of the stored bytes, so each encoder gives the same content another. Reuse does not care, since it looks pieces up
by content. Repair does, and trying every encoder on a piece whose row survives was no longer enough.

| Case | What would have happened | Now |
|---|---|---|
| A whole pack of efbb8a3's is lost | libzstd encodes it, and the name "stands for other bytes" | A repeated publish follows the bound image's index, which names each piece |
| The index is lost too | The same | The record says whether libzstd made the image |
| The store has the content under two names | The newer is taken, and the digest differs | The index decides |
| A build without libzstd finds one of its pieces on one origin only | A second name for it | It fetches the piece from that origin |

Following the index also refuses other bytes at their first piece, and not after the whole image. What remains is a libzstd piece with
no sound copy anywhere, and a publisher without libzstd. The error says so.
