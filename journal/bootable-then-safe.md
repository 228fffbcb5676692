# Bootable, then safe

Since [X113](bugs/X113-bootable-before-whole.md), the name waits for the first origin's rereading again, except under `--early`. The figures here are from before that.

## The problem

Since [X3](bugs/X3-publish-trusts-rotten-piece.md), each origin reads from its device every piece that a release reuses, and the name waited for that. For a next
release of 8 GB with 4% new, the publish took 4.5 to 6.1 s, of which the link needs 1.5. With disks a quarter as fast it took 22.8 s. That wait grows with the image,
and not with the change. But a guest checks every piece anyway, so the reading protects only the claim that the origins *hold* the image.

## The design

`go doc ./internal/upload` has the steps, `go doc ./internal/origin/catalog` the rules, and [promise 6](../docs/promises.md#6-kept-images) the guarantees.

### Finding a piece without reading it

A row's seal ties the name to the content's BLAKE3, but it also covers a checksum of the stored bytes, which the row lacks. The XXH3 hint alone can be forged.

| Option | Why not |
|---|---|
| A third version of the pack, with the checksum in the row | Old packs last as long as releases reuse them, so an upgraded farm would gain nothing for months, or would have to rewrite its store. |
| A list of BLAKE3s beside each pack | The list must be trusted, and so synced and checksummed, and making it for an old pack means decoding all of it. |
| Checksums in memory, learnt from any reading | The first publish after each restart is slow. |
| **A file of checksums beside each pack** | Chosen. The seal proves each checksum, so the file needs no trust and no sync. The scrub writes it for old packs, and until then their pieces are read as before. |

The same sums let the rereading use XXH3 in place of SHA-256. It now goes pack by pack, so the two origins read 6.6 GB where they read 9.6.
Packs of version 1 have no seals, and are always read first.

### Where the stage is kept

"Named and not yet recorded in the store" looked like a ready-made bootable stage. But plans, parents, boot profiles, copying and the hosts' lists all go by
that record. So the record is written at bootable, and the stage is in the log, where a dead publisher's tags must be anyway.

An entry for each origin that has read the image was the first plan. It would have given a live publisher a second way to settle an unknown outcome. Instead the second entry is
the ordinary binding, and an origin proposes it for a dead publisher once enough peers say that they have read the image.

Tags took the most thought. The old rule, "stay if the tag has moved since the image was bound", misses two cases:

- A `tag` that was killed *before* the publish arrives between its stages, and so would stop the publish's move. The first entry therefore voids it.
- A repeat of an older publish moves the tag, and the origins' late move would undo that. So that move counts as made at the first entry.

`tag` refuses a bootable image, so a tag always means safe. Only safe images count for `gc --keep-last`.

### Rot on every origin

The publisher could keep a map from names to offsets, and remake only the damaged pieces. That is a second path through the encoder, for a rare case, and it cannot serve a
packed file. So it publishes again in one stage, which is the tested way to repair. A pipe cannot do that, and keeps one stage from the start.

The line `bootable` goes to standard error. On standard output it would break `DIGEST=$(swarmboot publish …)` and `publish --json | jq .digest`.

### Yielding

The rereading has four reads of 1 MiB in flight. While guests are asking for pieces, it waits if a host's read needs the disk or there is no processor to spare, but for no more
than 20 ms a read. `SCHED_IDLE` threads were not tried: one that is starved holds up Go's collector, and with it the serving. I/O priorities do nothing under the `none` scheduler.

At first it also yielded to the hosts that fetch a release during its upload. That delayed the jobs which wait for safe: a Debian release onto 10 warm hosts on 8 cores was safe after 4.68 s,
and after 3.97 once only guests counted. bd3661c took 4.84. The figures below are from before this change.

## Figures

`gen:8GB` in the page cache, two origins on one disk that reads about 1.8 GB/s, a publisher at 1 Gb/s, four warm hosts and eight guests, all on the same 8 cores of a busy machine.
Seconds, every run.

| Build | Bootable | Safe | Slowest boot | Whole wait |
|---|---|---|---|---|
| bd3661c | 5.03, 4.45, 6.12 | The same | 4.88, 4.43, 4.97 | 9.91, 8.89, 11.10 |
| Rereading from bootable on (7631723) | 1.85, 1.92 | 5.66, 4.84 | 5.18, 5.03 | 7.03, 6.95 |
| Rereading from the first finds on (74390ad) | 1.83, 2.03, 2.24 | 4.38, 5.19, 5.84 | 4.76, 4.85, 6.15 | 6.60, 6.88, 8.39 |
| bd3661c, half an hour later | 6.80, 6.45, 5.51 | The same | 5.13, 4.97, 4.93 | 11.94, 11.43, 10.45 |
| The second design, in strict turns with that (1dab382) | 1.87, 1.92, 2.11 | 5.25, 5.05, 6.00 | 5.29, 5.10, 5.65 | 7.16, 7.02, 7.76 |

In the last two rows, the whole wait fell from 2.30 warm boots to 1.44. The link's floor for bootable is 1.5 s.

The aim for safe was no later than before. Against the neighbouring runs of bd3661c, the first design took 1.13 and 1.09 times as long, since the disk was idle until bootable and
then needed 3.6 s, which is the floor. The second has medians of 1.03 and 0.81, so this disk is too noisy to tell the two apart. Its head start was only about 0.5 GB, probably because it yielded
to the hosts that fetch the release meanwhile.

With each origin limited to 212 MB/s, and no guests, bootable took 1.99, 2.35 and 1.86 s, against 2.22, 2.04 and 2.17 without the limit. bd3661c took 22.8 s (one run).

### Where it gains nothing

A rebuilt Debian release onto 40 warm hosts with 80 guests, on 32 cores, with the stores in memory and 500 Mb/s for each origin:

| Build | Bootable | Slowest boot | Whole wait | Safe |
|---|---|---|---|---|
| bd3661c | 4.51, 4.09, 3.92 | 7.25, 6.97, 7.14 | 11.76, 11.06, 11.06 | As bootable |
| Two stages | 3.88, 3.79, 3.87 | 6.86, 6.48, 6.84 | 10.74, 10.27, 10.72 | 6.74, 5.52, 6.07 |
| [Early](early-publish.md) | 1.54, 1.46, 1.43 | 7.19, 7.03, 7.07 | 8.74, 8.49, 8.50 | 9.11, 9.13, 9.61 |

The aim was 0.75 of the whole wait, and 0.65 when early. They have 0.97 and 0.77. We had guessed that the rereading mattered here too. A log of every request showed otherwise:
each origin must receive 189 MB, which takes 3.2 s at its rate. Connecting takes 0.02 s, the relay's tail 0.2, and checking, binding and recording 0.13. So the floor is
3.2 s and a boot, or 0.9, while "bootable" means that the origins have the new pieces. The boots alone are 0.62, since they fill the machine's processors. The rereading yields to them,
which makes safe half as late again.

Binding once each new piece is on *one* origin would halve the 3.2 s. It was not built: one origin's death would then stall reads, and `--early` gains more for the same kind of risk.

### More designs for that release

Later runs on 40 hosts had 0.85 and 0.77, since bd3661c was slower that day. Four more designs were then tried on 10 hosts with 20 guests, on 8 cores, with the same links into the origins.
They ran in three batches over half an hour, and not in strict turns. Every run that ended is listed, in seconds. None had a wrong byte.

| Design | Bootable | Slowest boot | Whole wait | Safe |
|---|---|---|---|---|
| bd3661c | 4.35, 4.65 | 4.94, 4.50 | 9.29, 9.15 | As bootable |
| Two stages (674b3e4f) | 3.90, 3.66 | 4.35, 5.30 | 8.25, 8.96 | 4.13, 3.86 |
| Level 9 of zstd, for fewer bytes on the links (4b7ed0cc) | 3.40, 3.88 | 4.83, 4.74 | 8.22, 8.61 | 3.63, 4.15 |
| No host fetches during the upload, which leaves the links to the relay (1ea16dde) | 3.46, 3.61 | 4.61, 5.67 | 8.07, 9.29 | 3.48, 3.81 |
| Early | 1.50, 1.88 | 4.69, 5.67 | 6.19, 7.55 | 5.24, 4.71 |
| Early at level 1, for a sooner digest (4b7ed0cc with that level) | 1.70 | 5.25 | 6.95 | 4.55 |
| Early, and no host fetches during the upload | 1.40 | 5.66 | 7.06 | 4.82 |

No design moved the whole wait by more than the runs differ, so none was kept. The floor here is the links' 3.2 s and the best boot's 4.35, or 0.82 of bd3661c's wait.
When early, it is that boot and the [0.95 s that the digest takes](reading-the-change.md#whole-readings), or 0.57. On 40 hosts, the aim of 0.65 leaves only 0.35 s beside the boots.

These boots leave processors free, so the rereading has little reason to yield. Safe then comes at 0.89 of bd3661c's publish, and at 1.11 when early. It is half as late again only where guests fill the origins' processors.

## Every aim beside its floor

Times are in seconds, ratios are of medians, and every run is listed. A floor is made of parts that were each timed alone on the same kind of machine: `bench/link.sh` sends the new pieces' bytes
by plain TCP over the same shaped link, and `bench/hashing` only reads and hashes the file and compresses its new part. The boot in a floor is the row's own warm boot, or the median of `landing`'s slowest boots.

| Case, and its aim | Latest runs | Ratio | Measured floor | Designs tried |
|---|---|---|---|---|
| A next release of 8 GB on disk: whole wait over a warm boot, 1.5 | 7.16, 7.02, 7.76, in turn with bd3661c's 11.94, 11.43, 10.45, whose boots took 5.13, 4.97, 4.93 (1dab382, 8 cores) | 1.44: met | | |
| A 4% overlay: the same, 1.25 | At 8 GB, bootable after 1.69, 1.71, 1.73, each run with its own warm boot of about 3.7 (674b3e4f, 8 cores). At 4 GB it was 1.26, 1.18, 1.26, and bd3661c had 1.48, 1.44 | **1.46, 1.45, 1.48: missed** | The link takes 1.17 for 140 MB, so **1.32**. Hashing and compressing take 0.25, 0.25, 0.25 | [Level 9](reading-the-change.md#results) (4b7ed0cc); `--early` (bad926a), with 1.35, 1.47, 1.41; more room (37421c5e); reused memory (8039bd0e) |
| That change on ten times the image: time to bootable, 1.5 | 0.65, 0.68, 0.72 at 20 GB, just after 0.52, 0.46, 0.51 at 2 GB, and not in turns | 1.33: met | | |
| Origins' disks four times slower: time to bootable, 1.1 | 1.99, 2.35, 1.86, against 2.22, 2.04, 2.17 | 0.92: met | | |
| Time to safe over bd3661c's publish, 1.0 | In `landing`, 4.08, 3.93, 4.11, in turn with 4.28, 3.92, 3.93. At 8 GB on disk, 5.25, 5.05, 6.00, in turn with 6.80, 6.45, 5.51 | **1.04: missed,** within the runs' range. 0.81 on disk: met | The link takes 3.16, 3.16, 3.16 for 189 MB, so **0.80** | Rereading from bootable on (7631723), or from the first finds (74390ad); no fetching during the upload (1ea16dde) |
| The same with `--early` | 8.22, 7.70, 8.62 | **2.09: missed** | The same. The bulk and the rereading yield to guests on purpose | [One batch under way](early-publish.md#how-the-bulk-yields) (bad926a); pauses (7631723); each piece sent once (fb68ac39) |
| `landing`, whole wait, 0.75 | 10.52, 10.12, 10.36, in turn with 11.55, 11.41, 10.89 (8d348572, 40 hosts, 32 cores) | **0.91: missed** | The link's 3.16 and a boot of 6.62, so **0.86** | Level 9 (4b7ed0cc); no fetching during the upload (1ea16dde); no relay (3f5dd374); an earlier plan (ecf1bf5a) |
| The same with `--early`, 0.65 | 9.24, 8.50, 8.38, in the same turns | **0.74: missed** | Hashing and compressing take 0.30, 0.22, 0.20. With that boot, **0.60** | Holding the bulk back (41e52ff); level 1 (4b7ed0cc with that level); no fetching (1ea16dde); quicker resends (b9da9366) |
| `fresh` with `--early`, 0.55 | 19.5, 19.6, 20.0, against 39.0, 39.2, 39.3, each sorted (eb01822, 40 hosts, 32 cores). Later, on 10 hosts and 8 cores: 26.5, 25.0, 22.8, in turn with 43.9, 41.4, 41.0 (8d348572) | 0.50: met. **0.60 on the small farm,** which had 0.52 at 1dab382 | Not measured | [Three ways for the bulk to yield](early-publish.md#how-the-bulk-yields) (bad926a, 7631723); each piece sent once (fb68ac39) |
| Origins' rate from a cold store, 1.4 | With 0.6 of the image asked for, 1,274, 1,082, 1,122 MB/s, in turn with 918, 719, 719. With 0.3, 1,091, 1,096, 1,205 and 902, 646, 808 (c55d72b9, 8 cores) | 1.56: met. **1.36: missed** | fio read 1,883, 1,298, 1,408 MB/s from the same packs. With alignment that allows **1.50** at 0.3 | [Whole extents](cold-store.md) (055f294); a longer queue (60215d89); two threads (b3260b89); huge pages (c55d72b9) |

So the aims for the overlay and for `landing` are below their floors, as long as bootable means that the origins have the new pieces. **The aim for `--early` is not.** That publish is bootable after 1.47, 1.58 and 1.52 s,
of which hashing explains 0.22, and its boots take 0.3 s longer. On 10 hosts and 8 cores, 0.4 to 1.0 s passed between the last find and the binding, where an idle farm takes 0.05.
The guess was lost packets, but the origin that was watched had no drop and no timeout. More likely each round trip of the log waits in the queues that the bulk and the hosts' fetching keep full.

`fresh` has not been run on 40 hosts since origins began to keep what they pull. On the small farm, early boots took 17.0 to 19.3 s where they had taken 14.4 to 14.9, and bd3661c's took 16.5 to 19.6
where they had taken 14.1 to 15.6. So the machine was slower that day, but no run shows that this is the whole cause.

[A 30 GB file that is not in the page cache](reading-the-change.md#whole-readings) was bootable after 12.1 and 10.7 s, and one direct `dd` of it took 13.9. [Each other kind of source](source-times.md) is timed beside its tool.

### What the publisher's processors do

These are CPU-s from one profile each, for 8 GB of which 0.4 GB is new.

| | A raw file | An overlay, with `--base` |
|---|---|---|
| Compressing | 2.2 | 2.4 |
| BLAKE3 and XXH3 | 2.2 | About 0.1 |
| Copying from the page cache | 0.6 | 0.2 |
| Fetching and decoding the base's pieces at the edges of changes | | 0.7 |
| SHA-256, TLS and the rest | 0.7 | 0.9 |
| In all | 5.7 | 4.3 |

`bench/hashing` took 0.60, 0.59 and 0.58 s of 8 cores for the raw file, or 4.7 CPU-s, and 0.29, 0.27 and 0.28 s without compressing. So an overlay costs most of what a raw file does
because both compress the same new bytes. A piece is named by its stored bytes, so a quicker level would change digests, and compressing cannot wait until after bootable.

| Change | Measured by itself, in turns on 8 cores | Outcome |
|---|---|---|
| Reuse an overlay's memory (8039bd0e). Each fetched piece of the base held 256 KiB, and up to 2,048 were kept | 4.40, 4.82, 4.49 CPU-s, against 4.55, 4.95, 5.00 | Kept, though the gain is within the runs' range |
| Choose the parent during the origins' check, and compile the plan during the binding (ecf1bf5a) | From the last piece to a waiting `attach`'s return, at 8 GB: 0.165, 0.141, 0.145 s, against 0.210, 0.189, 0.175 | Kept |

One idea is untried. On VMs whose new memory is dear, a file that has left the page cache costs [36 to 65 s of system time](whole-wait.md#200-hosts-and-3346-guests) at 24 GB.
Direct reads of the ranges that are not cached might save that, although [dropping pages behind the reading](source-times.md#a-raw-file-that-is-not-in-the-page-cache) was slower.
