# Publish and the store

The budget, on 32 cores: a first release in the time of `zstd -3 -T0` plus one SHA-256 pass; the next, 4% changed, in a
third of that, storing at most 20% more. The digest must not depend on the core count.

[publish-cost.md](publish-cost.md) continues this page: it lowered zstd's level, and replaced decoding with a seal.

## Cutting in parallel

Forcing a cut at the edge of each worker's segment is the easy way, but a rebuilt file system moves its content past those
edges, and each edge would spoil a piece or two. Instead each 2 MiB segment is read and hashed block by block on its own, then
receives the unfinished piece of the segment before it. That hand-over, a pass over 512 one-byte marks and one small copy, is
all that runs in order. `TestCutting` checks that an edge never changes a cut.

## Measurements

A 6.1 GB tar of a real `/usr` in memory, published to a store in memory. The next release has 4% of its 1 MiB runs
replaced, and the rest moved. Three alternating rounds on 32 cores. Other work kept the load average between 107 and 173, so
CPU time is the figure to trust.

| | CPU-seconds | Wall seconds | Stored |
|---|---|---|---|
| `zstd -3 -T0` | 50, 50, 49 | 6.9, 5.2, 3.7 | 2.10 GB |
| `openssl dgst -sha256` (one core) | 6.5, 6.9, 6.4 | 6.5, 6.9, 6.4 | |
| First release | 183, 168, 164 | 22.8, 9.1, 6.9 | 2.34 GB |
| Next release | 29, 27, 27 | 4.4, 3.2, 2.9 | 0.10 GB more |

The two later rounds met both time targets and the first did not. Divided among 32 idle cores, the CPU times would give 5.2 s
and 0.9 s against a budget of 8 s; that is arithmetic, not a measurement. By the same arithmetic the first release misses the
budget below about 18 cores, since the budget is mostly one core's SHA-256. Publishing a 4 GiB image peaked at 530 MB of memory,
most of which grows with the cores and not with the image.

A rebuilt Debian release with 4% changed stores 13% more than its parent.

## What was tried

- **One pack, written by every worker at its own offset.** System calls took 18% of the profile; the kernel lets one thread
  at a time write to a file. Four packs with 1 MiB buffers took system time from 12.8 to 8.9 s (one run each). The first form is
  in da633a2, "Add publish: raw, qcow2 and pipes, on all cores". The price of either is that neighbouring pieces are not
  neighbours in a pack, which a store on spinning disks would feel.
- **zstd's level.** With all cores busy, "better" took 165 s of user time against 94 for the default, more than
  the 1.5 times measured on one core. It stays because every host gains from it; see [piece-format.md](piece-format.md).
- **Finding unchanged content.** The first plan was to look it up by a hash of the plain bytes. A trusted hash would need SHA-256 of
  the whole image, and the stored piece would still have to be read to rule out damage. Decoding is about as fast as SHA-256, so the
  hash became an untrusted XXH3 hint, and the piece is decoded and compared. Nothing then rests on a pack's table being right.
- **A truncated raw file** looks like a smaller disk. The partition table or superblock is the only witness, so it is consulted.

## The store

- **No database.** An embedded one changes its file in place, which rules out hard-linked stores, and admits one process.
  Each process instead sorts the packs' tables into one array, at 28 bytes a piece with no pointers. `Read` takes 42 µs for
  24 KiB on one core, verification included (`go test ./internal/image/store -bench .`).
- **Collection beside writers.** A grace period alone is unsafe, because a publish reuses old pieces. A lock alone would
  let a stalled upload block collection, and could not span an upload's requests. So a local publish holds a shared lock, an upload
  gets a day's grace, and binding a name checks under the lock that the image is whole. The worst outcome is a repeated upload.
- **The grace period** covers only pieces that no record names. Otherwise removing an image on the day of its publication
  would free nothing.
- **Locks are on folders**, since two hard-linked stores would share a lock file.
