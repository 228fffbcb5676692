# Fewer messages, and what else did not make a cold host cheaper

Bulk prefetch is asked for and relayed in batches of 128 KiB (8615124a). Sending a run of neighbouring pieces through one host was built, and lost.
[slow-start.md](slow-start.md) describes the two machines, and has the storms' results.

## The problem

With 10 hosts, a write carried three pieces of bulk, two of steering, and one of demand. `blind` made 15,000 more writes a host than `same`, and spent about 1.2 CPU-s more in links, TCP and the schedulers.
That is 150 µs for a request and its answer, where hashing and encrypting a piece take 40. In a row of twenty, a lane's part of the least window is two pieces.

## Batches of bulk

A larger window [had made reads wait longer](resident-pieces.md#what-else-was-tried). So the window stays, and the lanes take turns with it, a batch each. A relay also keeps bulk until it has a batch,
until the other host waits for nothing else, or until its next tick. A promotion sends the batch at once.

With 10 hosts, `same` wrote its bulk in 2,600 writes against 3,500, and `private` in 1,700 against 2,600. The simulator, which charges nothing for a write, has boots level, and the slowest read lower in five of six storms:
116 ms against 147 with private reads. **No gain in time or CPU-s could be told from the noise.** On 32 cores, `same` took 5.61 and 5.20 CPU-s a host against 5.69, on a machine that was getting faster.
It is kept for the writes and the slowest reads.

## A collector for each region

Steering and read-ahead ask for neighbouring pieces, each of which has another delegate. Routing by a piece's place would move shares whenever a release moves files.
So d2bc689f left the routes alone, and put one hop before them. For each 512 KiB of the image, or eight pieces of the plan, one host of the row fetches the pieces by their usual routes and passes them on together.
It needs no change to the wire, only a rank above all others. de5f9597 took it out.

| 32 cores: slowest boot; CPU-s a host; the guests' CPU-s, which show the machine's speed | Without | With | With regions of 1 MiB |
|---|---|---|---|
| `blind` | 15.3; 7.95; 73.8 and 14.8; 7.69; 71.2 | 15.4; 7.98; 77.1 | 15.0; 7.73; 74.2 |
| `private` | 12.3; 6.37; 63.4 | 12.3; 6.40; 63.3 | |

With 10 hosts, `blind`'s writes of urgent prefetch fell from 5,900 to 3,600, but all writes only by 14%, since misses still travel alone. Beside the guests' time, that saves 4% of a host's.
The median boot was 5% slower, presumably because guests at the frontier wait for one more hop. The grid did not change, so neither did [its links or the cost of a split](slots.md#what-is-not-solved).

## Other designs

Hosts of one `private` storm ran different settings: four hosts each in two storms on 32 cores, and two each in two storms on 8. Cells are CPU-s a host over the unchanged hosts'.
Two cells are left out, since the training host was counted in them.

| Design | 32 cores | 8 cores |
|---|---|---|
| Six threads | 1.08, 1.06 | 1.02, 1.07 |
| Three threads | 0.98 | |
| One loader | 1.00, 0.98 | 0.98 |
| The kernel's usual turns; those hosts finished last | 1.00, 0.95 | 1.04, 0.99 |
| Go's heap in huge pages, and collected less often | 1.01, 0.99 | 0.97, 0.98 |
| A pooled buffer of 160 KiB under TLS | 1.01, 1.01 | |
| Decode the hot set as it arrives | 1.02, 1.01 | |
| No probation | 0.96 | 0.97 |

Only the last [led to a change](probation.md#the-last-guest-must-read-more). libzstd decoded the judge's image at 1,075 MB/s against 1,016 to 1,145, and real files at 1,040 to 1,065 against 910 to 935.

Whole `blind` storms on 32 cores, one run each, between two of 14.25 and 14.28 s with 7.25 and 7.55 CPU-s:

| Design | Slowest boot; CPU-s a host | |
|---|---|---|
| Twice the read-ahead | 14.62; 7.62 | 5% more bytes |
| Every listed piece of the live profile is hot | 13.73; 6.91 | The best lead, but 11.1 s against 10.6 on 8 cores. It also needs a bound for farms whose jobs differ |

## The floor

`perf` on 8 cores, in CPU-s a host, one run each, before the stricter probation. `private` is one of the storms with mixed settings.

| Part | `private` | `blind` |
|---|---|---|
| zstd | 1.11 | 1.19 |
| Serving the guests | 0.77 | 0.87 |
| SHA-256 and AES | 0.56 | 0.58 |
| TCP and its interrupts | 0.42 | 0.70 |
| **Those together, which is the floor with today's libraries and messages** | **2.86** | **3.34** |
| Links, and TLS's copies | 0.37 | 0.51 |
| Go's scheduler, monitor and collector | 0.35 | 0.55 |
| The swarm's scheduler, prefetch and the decoded set | 0.40 | 0.51 |
| The cache, page faults and the rest | 0.44 | 0.58 |
| The guests and the origins | 1.44 | 1.79 |

With all of the middle rows gone, the storms would take 0.73 and 0.70 of their time. The aims need about a third of those rows in `private`, and over half in `blind`.
They are flat: in the profiles that were broken down, no function of a node's takes over 0.1 CPU-s.
