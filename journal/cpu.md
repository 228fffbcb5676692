# CPU: why 40 hosts on 32 cores boot in 14 s, not 8

These figures led to de13a33. [resident-pieces.md](resident-pieces.md) continues from there.

## The problem

The standard storm puts 40 hosts and 80 guests on one 32-core machine. With processor costs left out, the simulator boots it in
4.6 s. `first-storm` took 17.5 s. In every healthy run the machine was about 82% busy, and the slowest boot was close to all CPU-seconds
divided by 26. The guests themselves use 87. A boot at 1.2 times local (9.1 s) would leave 3.8 s for each node; `first-storm` used 9.5.

## Where a node's time goes

Sampled with `perf` over a whole storm, in CPU-seconds a host, after the changes below.

| Work | `same` | `blind` (a noisier run) |
|---|---|---|
| zstd, for about 1.6 GB | 1.83 | 2.19 |
| NBD's socket calls | 0.78 | 0.90 |
| Reading the cache, copying and keeping decoded blocks, look-ups, the overlay | 1.60 | 2.56 |
| Receiving: TCP, TLS, SHA-256 (0.23), the scheduler | 0.86 | 1.77 |
| Sending | 0.45 | 1.30 |
| Requests, both ends | 0.21 | 1.15 |
| Writing the cache | 0.29 | 0.80 |
| Go's scheduler, monitor and collector; process exit | 0.78 | 1.63 |

There is no hot spot besides zstd. Serving the same reads from a local file costs nbdkit 2.1 s a host, so 3.5 s would leave 1.4 s for
decoding, TLS, hashing, TCP and the cache, which take 3.4. `blind` pays for moving pieces one or two at a time.

## What was tried

Single runs unless a range is given. The same build varied by 5% and more from run to run, so smaller differences mean nothing.

| Change | Result | Kept |
|---|---|---|
| Reuse receive buffers | Allocation and collection fell from about 0.4 s a host to under 0.1 | Yes |
| 4 threads for two disks, not 32 | 307 to 276 CPU-s. With 2 threads, 285 | Yes |
| Steer 96 pieces ahead, in batches of 48 | 14.1 s against 15.1 at 32 pieces; 13.3 against 14.5 at 256 | Yes |
| LZ4 | See below | As an option |
| Huge pages for the heap | 266 against 276 CPU-s on one machine, 286 against 282 on another | No |
| Time slices of 0.2 or 20 ms | 14.3 and 13.6 s against 14.1 | No |
| Pause bulk prefetch while tasks queue for the processor (commit a133a67) | 14.2 and 14.4 s against 14.2 and 14.5 | No |
| Smaller read-ahead with no plan | Up to 22% fewer bytes; 18.0 to 19.2 s against 18.5 | No |
| Kernel TLS | This kernel has none | Not tried |
| Routing a run of pieces to one delegate | Would batch `blind`'s requests, but puts a lock-step row on one uplink | Not built |

Pausing bulk prefetch was a wrong guess from a confounded measurement. A time line showed guests nearly idle for the first 6 s, and
steering alone took 14.5 s against 18.3. But the slow run had shared its host with other machines. Alternating runs showed no difference.
An early test of `GOMAXPROCS=4` was also void: the variable reached the guests' process too.

## zstd or LZ4

| Codec, 60 KiB pieces of a real Debian image | Ratio | Decoding, MB/s |
|---|---|---|
| zstd, level "better" | 2.95 | 955 |
| The same without Huffman coding | 2.68 | 1,381 |
| LZ4 HC, depth 16 | 2.41 | 2,885 |
| LZ4 | 2.19 | 3,420 |
| MinLZ, level 3 | 2.61 | 1,505 |

LZ4 saves 1.3 s of decoding a host, and gives most of it back in 22 to 32% more bytes to encrypt, hash and store. It seems to win small farms by about
5% at 1 Gb/s, where the ranges overlap, and 10% at 10 Gb/s. But at 400 hosts with 3% private reads, the origins' link is the
floor: 8.4 GB take 6.7 s of a simulated 9.2 s, and that grows with the bytes. That is the farm that Swarmboot is for, so zstd is the default
and `publish --codec lz4` is there for the others. The 400-host side of this choice is arithmetic, not a measurement.
