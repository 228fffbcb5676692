# Bootable, then safe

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
