# Fetching a release while it is published

**Overturned in part.** This is now a part of the placer, and the buffer on the origins is gone: see [filling-hosts.md](filling-hosts.md#uploads).

CI waits for the publish and then for the boots. With de13a33, hosts heard of a release only once it had its name. At 400 hosts they sat
idle for the 28 s of a 30 GB publish, and then fetched its changes while their guests waited.

Two things stood in the way. An image has no digest, and so no index or plan, until its last byte is read. And a store shows a piece only
once its pack is synced, which is after 512 MiB or at the end.

## The choices

| Design | Verdict |
|---|---|
| Fetch once the image has its name | Built, and measured below as "after". It is `PLACEMENT_TRIAL=late` in d3ebd23 |
| Tell hosts of every new piece | Not built. A host could fetch its share, but could not tell which pieces its guests will read, and those decide the boot |
| Compile partial plans on the origin | Not built. The parent is chosen at the end, by what the images share, and each partial plan would cost a walk of the index |
| **Tell hosts of each new leaf of the index** | Chosen, in d3ebd23 |

The publisher already builds the index in order, and uploads each leaf as a piece. An origin that sees one sends its name down the
check-ins, with a bit for each of its pieces that is new. The publisher did not change, and no new kind of data is stored.

A host then guesses as an inherited plan will: a piece that its guests have read brings the new pieces that touch it. It takes "have read" from
its decoded pieces. So a host that has booted nothing has nothing to go by and fetches nothing, with no rule needed for it.

## Why it is safe

A preview is only a hint. A piece is named by its hash, and a guest reaches it only through the index of a finished image. The origin
checks a piece's hash before it serves it from memory, and a host verifies and syncs it before it advertises it, as with any other.

An abandoned publish leaves pieces in caches that nothing names, and they are evicted as usual. The requests are guesses, which expire after
3 s in the queue and give up after five rounds. A host spends at most an eighth of its cache on them at once, and as much again every ten
minutes, so a publisher that fails in a loop cannot flush it.

Syncing smaller packs would have let the store serve the pieces, at the price of many small packs for good. An origin instead keeps the
latest 64 to 128 MiB of the uploads in memory. A host that falls further behind gets those pieces after the publish.

## Results

The judge's `warm` storm, with 8 hosts and 16 guests on an idle 32-core machine. These are medians of three alternating runs of one
trial build, which also had [the encoder that was later dropped](publish-cost.md#an-encoder-of-our-own).

| Hosts fetch | Publish, s | Slowest boot, s | From origins in the storm | Worst read | CPU-s in the storm |
|---|---|---|---|---|---|
| After the publish | 1.54 | 5.80 | 64 MB | 33 ms | 20 |
| During it | 1.58 | 5.82 | 2 MB | 7 ms | 13 |

By arithmetic it could shorten this boot by half a second, the time that 64 MB takes at 1 Gb/s. It won 0.2 s in two runs and lost 0.2 s in the
third, which is within the noise. The plan already fetched most changes ahead of the guests. The gain that shows is that the origins,
and a third of the processor time, leave the storm.

It matters more when the publish is long and the farm is large. At 400 hosts, in three publishes of 15 s, the origins had sent 537 to 587 MB of the
release's 635 MB by the time that `publish` returned. With 40 hosts they had sent 226 MB, and we did not find out why. Neither farm's
boots were timed with early fetching off.

## Limits

- A leaf whose pieces are all new is not announced, since nothing ties it to an image. Its pieces come after the publish.
- A host that has restarted has no decoded pieces, and waits for the name.
