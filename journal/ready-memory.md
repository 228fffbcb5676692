# Take memory while idle, and decode each piece once

This overturns the credit rules of [resident-pieces.md](resident-pieces.md). [warm-storm.md](warm-storm.md) continues with the targets, and overturns
the last trial of decoding late.

[probation.md](probation.md) later cut the memory that a first boot takes, and so the memory that is kept ready.

## The problem

A page's first touch costs 0.1 CPU-s a GB where memory is backed ("cheap"), and 2 to 5 in a VM that is new or hands free pages back ("dear"). A cold host touches 1.3 GB:
0.87 decoded, and 0.39 of stored pieces that [linger](linger.md). efbb8a3 timed each slab and rationed memory by credit, with five constants, and a second mechanism bought slabs on
spare processors. On dear memory it so decoded 1.8 GB for 0.8, and was no faster than de13a33. Lingering pieces lay in Go's heap, and paid in full, 4 KiB at a time.

## The rule

A farm's hosts are idle before a storm. So **an idle host touches the memory that a boot will need, and the set always grows to its limit.** Nothing measures what memory costs.

`platform/slab` is one pool of huge pages for both kinds of piece. The cache's writer copies lingering pieces into it, off the links' path, which takes 0.03 CPU-s a boot. The links then
reuse a few buffers, and the heap stays small. That made the cache's own call to the collector needless, so both daemons now use `goruntime.ReturnMemory`.

The judge's `same` with 3 hosts on 3 cores of a busy machine, dear memory, in alternating runs. The slowest boot in seconds; CPU-s a host.

| Design | Idle beforehand | Runs |
|---|---|---|
| efbb8a3 | 10 s | 11.3, 9.7, 10.7; 6.6, 6.2, 6.7 |
| The credit rules, with all other changes up to then (2c378c4) | 10 s | 9.7, 12.3; 5.9, 7.7 |
| Always grow, with nothing ready (b97f1ab) | None | 11.6, 12.5; 7.8, 8.6 |
| **Always grow, into ready memory** (b97f1ab) | 10 s | 8.5, 8.3, 7.7, 8.7; 4.9, 4.8, 4.5, 5.2 |

So the whole gain is from touching beforehand. **A storm that starts the moment a node does, on dear memory, is slower than with the credit rules,** by about a tenth. A host
needs 4 to 8 s of one idle core, so that should be rare. On cheap memory, one pair of 40-host runs gave 11.7 s and 5.4 CPU-s against efbb8a3's 12.1 and 5.8.

### Why not `MADV_FREE`

The prototype marked ready pages as free, so that the kernel could take them. But a page that is written again stays on the list that `MemAvailable` counts, until reclaim looks at it.
A booted host would then report 1.3 GB as available that is not, to its own pressure rule and to whatever places VMs. That is from how the kernel accounts for them, and was not measured.

Ready slabs are therefore ordinary memory. They are taken only while half of the machine is available, and all dropped below a quarter. With one threshold, 400 nodes would
each see the whole shortfall, all give way, and all start again. They are also bounded by the largest image, which keeps tests with small images cheap.

400 idle nodes with default flags on a machine of 126 GiB settled at 61 GiB within 10 s, and then used 2% of its 32 cores. Sixteen processes then took 80 GiB as fast as they could.
No node died, and a few seconds later they held 9.5 GiB together. A node looks only once a second, so that outcome depends on how fast others allocate.

## The default budget

On 400 machines of 16 GB, a warm node sat at its whole budget of 1 GiB. The judge's `warm` with one host, two runs each on a busy machine:

| Budget | Decoded over both releases, GB | CPU-s in the second boot | Slowest boot |
|---|---|---|---|
| 1 GiB | 1.82, 1.84 | 2.8, 2.8 | 5.2, 5.2 |
| 2 GiB | 1.32, 1.32: each piece once | 1.5, 1.9 | 4.6, 5.2 |

So the default is now an eighth of the machine. The node still gives way under pressure.

## A read from the cache's disk

Once hosts hold whole images, a guest's private reads come from the disk. `BenchmarkHost/disk` reads at random with an empty page cache. Medians of three, in µs by the clock
and of processor time. A piece of 64 KiB takes 90 µs to decode and 2 to check, and a read of 128 KiB meets about 2.5 pieces.

| Design | Machine | 16 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|
| **A goroutine for each piece** | 4 idle cores | 216; 213 | 431; 581 | 605; 1,017 |
| Start all the disk's reads, then take them in turn, with reused buffers (b97f1ab) | 4 idle cores | 233; 213 | 455; 438 | 665; 664 |
| **A goroutine for each piece** | Two busy loops a core | 1,007; 241 | 1,200; 500 | 1,742; 898 |
| In turn | Two busy loops a core | 1,746; 232 | 2,699; 567 | 3,020; 710 |

Fewer wake-ups were expected to win beside busy loops, and lost by half. The guest waits for the clock, so that was removed. A boot's 330 such reads take 0.15 s in all.
`POSIX_FADV_RANDOM` made no difference that showed on a busy machine.

Pieces that lingered are now all written with `O_DIRECT`, a delegate's too. On separate machines, the page cache for relayed private pieces had been 13% of a cold node's time.
Its gain was not measured by itself.

## The roofline of a cold host

`same` with 40 hosts on 32 cores and cheap memory, from `perf`, in CPU-s a host.

| Work | Amount | CPU-s |
|---|---|---|
| zstd | 0.87 GB at 0.62 GB/s | 1.40 |
| TCP, both ways | 0.39 GB each | 0.72 |
| AES, both ways | | 0.34 |
| SHA-256 | 0.39 GB | 0.28 |
| Serving two guests, which is all that `warm` does; nbdkit takes 2.3 | 26,000 requests | 2.15 |
| **Floor** | | **4.9** |
| Measured | | 5.4 |

The guests take another 2.1, so 40 hosts need 8.8 s of 32 cores that are never idle. The cache and the set's look-ups together are under 0.2. Page faults no longer show.

| Tried against that floor | Result | Kept |
|---|---|---|
| Decode with libzstd 1.5.7 | 570 to 620 MB/s against 670 to 700 on the judge's image; level on `/usr` | No |
| Decode into a buffer that is in the processor's cache, and copy | The same speed: decoding does not wait for memory | No |
| `publish --codec lz4` | 11.4 s and 5.1 CPU-s against 11.7 and 5.4, for 27% more bytes | As before, an option |
| Decode only when a guest reads | 12.4 s and 5.6 | Only when starved |
| Decode only what steering asks for | `next`: 9.8 s against 10.3. With 4 hosts on 3 busy cores, 11.0 and 9.4 against 8.2 and 8.7 | No |

## The targets

The judge with `--settle 10s` on 32 cores; the slowest boot in seconds. These are single runs from three sittings, at three commits between b74d3ed's draft and eff1761, and not medians of three.
A star marks a run in which the VM waited over 50 CPU-s for its own host.

| Storm, cheap memory | Swarmboot | Other | Ratio | Aim |
|---|---|---|---|---|
| `same`, 40 hosts | 11.7; 13.1* | libtorrent 18.4; 25.1* | 1.6; 1.9 | 2: missed |
| `next` | 10.3, 10.8 | libtorrent 21.2 | 2.05, 1.96 | 2: on the line |
| `private` | 14.0; 17.4* | libtorrent 31.1* | 1.8 between the starred runs | 2: not shown |
| `warm` | 7.9, 7.3 | libtorrent 21.1 | 2.7, 2.9 | 3: missed |
| `next`, 8 hosts at 10 Gb/s | 6.29, 6.48 | local 5.88, 6.22 | 1.07, 1.04 | 1.05: on the line |

The first `same` is from before processors were kept awake. The floor above allows a ratio of 2.1 to 2.4, but only with no idle time, and the machine is 85% busy: the hosts first fetch, with no
core to spare, and then serve one request at a time, with a fifth of the cores idle. The last three rows of the table before this one tried to move or shrink the first phase.

Three times libtorrent's speed in `warm` is 7.0 s, which is less than the 8.0 that a local disk took. That storm decodes almost nothing. Look-ups are a sixth of the node's time there, and the rest is
socket calls, wake-ups and guests' writes. The designs tried are those of [resident-pieces.md](resident-pieces.md) and [the cores kept awake](awake.md).

**On dear memory, 40 hosts miss by far.** As the first storm on a new VM, `same` took 14.2 and 16.5* s and `next` 14.2, with 7.7 to 8.8 CPU-s a host. That is about 1.5 times libtorrent's
speed on cheap memory; it was not run on dear. The hosts need 50 GB, and the machine had touched only 33 and 38 when the 10 s ended. At the 5 CPU-s a GB that this VM charged, 50 GB takes 8 s of all
32 cores, and nodes stop whenever they contend. Trying again after 200 ms instead of 1 s made the difference between those two figures. Hosts with a machine each have no such limit.

### Medians of three

The judge again, at e0538c7 and on cheap memory. [performance.md](../docs/performance.md) has the times.

| Storm | Lead over libtorrent | efbb8a3's | Aim |
|---|---|---|---|
| `same` | 1.8 | 1.6 | 2: missed |
| `next` | 1.9 | 1.8 | 2: missed |
| `private` | 2.2 | 2.0 | 2: met |
| `warm` | 3.0 | 2.7 | 3: on the line |
| `next`, 8 hosts, over local | 1.03 | 1.09 | 1.05: met |
| `warm`, 8 hosts, over local | 0.88 | 0.89 | 0.85: missed |

Some things got worse. In `warm` a host uses 2.0 CPU-s against 1.7, and the origins send 190 MB against 95. A node's peak is 1.7 GB against 1.4 in a cold storm, and 2.85 against 1.45 in `warm` with 8 hosts.
Single runs gave `paused` 10.0 s and `blind` 14.8.
