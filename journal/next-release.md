# A release in the time that it takes to read it

The farm waits for the publish, and it had become the largest part of the wait. [libzstd.md](libzstd.md) covers the encoder.
[skimming.md](skimming.md) overturns the two misses and the computed floor below, and has the current figures.

A publish no longer trusts receipts, and reads from the device all that it reuses: see [X3](bugs/X3-publish-trusts-rotten-piece.md).

## The roofline

One core hashes 3 GB/s with BLAKE3, 18 with XXH3 and 1.55 with SHA-256. It encodes 0.2 GB/s of generated data, and decodes 0.87.
A next release of 8 GB has 0.4 GB of new data. Reading is taken from a profile.

| CPU-s for 8 GB to two origins | First | Next |
|---|---|---|
| Reading, cutting and hashing all of it | 5.5 | 5.5 |
| Encoding, and naming the pieces | 42 | 2.1 |
| Two origins hash and decode what is new | 28 | 1.4 |
| TLS, TCP and writing, estimated | 12 | 0.6 |
| Floor | 88, or 11 s on 8 cores | 9.6, or 1.2 s |

## Results

Generated images in memory, with the publisher, both origins and any `cat` or web server on 8 cores of an idle machine. The cells have the
median and range of three alternating runs, at e0b6516. The first two rows are the case of `bench/publish.sh`. In the next three, the origins have just restarted.

| Release | efbb8a3, s | Now | Ratio | Aim | CPU-s |
|---|---|---|---|---|---|
| First, 8 GB file | 23.7 (22.2–27.7) | 14.3 (13.8–16.3) | 0.60 | 0.6 | 187 to 112 |
| Next, file | 2.92 (2.77–2.95) | 1.79 (1.77–1.92) | 0.61 | 0.5 | 20.6 to 12.6 |
| Next, qcow2 | 2.74 (2.73–3.01) | 2.08 (1.97–2.13) | 0.76 | | 19.0 to 14.1 |
| Next, pipe | 4.28 (4.20–4.95) | 3.56 (3.39–3.59) | 0.83 | | 28 to 22 |
| Next, `https://` | 26.4 (26.0–28.7) | 8.65 (8.58–8.82) | 0.33 | | 49 to 27 |
| First, 2 GB pipe | 5.88 (5.75–6.33) | 3.84 (3.77–4.17) | 0.65 | | 46 to 29 |

30 GB went from a file between three 8-core machines, at about 3408c2c, which lacks the last three changes under "Waiting". The runs were not
alternated. Plain TCP from the publisher to both origins at once carried 264 MB/s in all.

| Release | efbb8a3, s | Then | Ratio | The link alone | Publisher's CPU-s |
|---|---|---|---|---|---|
| First (one run) | 116 | 85.7 | 0.74 | 94 | 660 to 397 |
| Next | 20.9, 14.2, 15.6 | 9.9 (8.4 to 12.2 in six runs with other queue sizes) | 0.63 | 4.7 | 62 to 41 |

**A first release runs at the link's speed.** That also explains the 215 s, with idle cores, that had been blamed on the pipe. We met it
again from a file: 227 s, on a machine to which plain TCP carried 43 to 49 MB/s, while the publish sent it 55.

**The next release misses both aims.** On 8 cores they are 88% busy, and the floor above is 0.41 of efbb8a3. The 3 CPU-s over it are HTTP/2, JSON, wake-ups
and lookups, none above a tenth of a profile. Between machines, the link and the publisher's CPU time each allow about 0.33, and only if they
overlap fully. A pipe and a download are each one stream, at 2.2 and 0.9 GB/s here.

Two designs were left untried. Binary questions would save about 3% of the CPU time. Having one origin pass the pieces to the other would halve
what the publisher sends, and is the only way under its link.

## Not reading the last release

| Design | Result |
|---|---|
| Origins list, in memory, what they checked today, and the publisher downloads the list | With level 2 and no decoding, 2.0 to 2.2 s against 3.0 to 3.7. The list grows with the store, a restart loses it, and publishing again repaired nothing |
| A new version of packs, with the checksum in each row | Old packs would never gain, and the time of a check still needs a home. Not built |
| **A receipt beside each pack** | It holds the checksum that the seal lacks, and the time. It works for packs that exist, and can be lost at any moment |

By itself, a receipt took a next release of 4 GB from 1.74 and 1.80 s to 1.58 and 1.93, and the origins from about 5.3 to 4.5 CPU-s, on a noisy
machine with the stores in memory. That is little. The gain is on a cold disk, where the first design read 27 MB in place of 6.7 GB.

A receipt can miss only rot, since any write to the pack voids it. It counts only where rot can be repaired: with two origins, and for a new name.
The scrub reads round the page cache, which would hide the rot. It repairs by asking what each image lacks, which also finds lost packs and
damaged rows, and ignores pieces that nobody needs. Stores that are hard links of each other rot together, as they always did.

## Not decoding twice

The origins must decode each new piece, or one publisher could spoil another's image. The publisher decoded it too, against faults of its
own, at a tenth of its time. Now both sides sum a hash of each name and content, and compare sums before the name is bound. A piece that an
origin already has is not sent, so the publisher decodes that one. Otherwise a retry would accept what the first try refused.

## Waiting

Unless it says otherwise, each figure is the median of five next releases of 2 GB on four cores of a busy machine. Their ranges overlap.

| Change | Gain by itself |
|---|---|
| Questions that come together go in one request | 1.42 s with 16 requests at once, and 1.27 with one. Two are allowed, so that a distant origin is not idle |
| More segments in flight | 1.46 to 1.42 s. Between machines, 12.2 to 9.9 s (one run each) |
| Huge pages for the segments | 1.50 to 1.46 s |
| More threads than cores | None |
| A second connection for the pieces (3408c2c, since removed) | 9.9 s against 10.0 between machines |
| A queue of 200 MB to the origins | None between machines |
| Syncing and committing beside the receiving, keeping the hints sorted, and guessing a key's place | Not measured apart |
| One goroutine cuts | With the next row, 1.10 to 1.04 s. An unchanged 30 GB had left a third of the cores idle at any queue size, and the chain of wake-ups was the suspect. That case was not run again |
| The parent is chosen from a sample, and lookups run at once | For 500,000 pieces, 470 to 130 ms and 430 to 130 ms |
| Downloads use HTTP/1.1 | 6.2 to 3.5 s (three runs) |
