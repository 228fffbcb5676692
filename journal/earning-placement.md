# Placement must earn its bytes

Every first attach had its host fetch the whole image. With 100 branches, a job that read 25 MB moved 100, and no boot gained. On a farm that was never quiet,
the opposite happened: nothing was placed at all.

## Which images

One job on a branch looks like the first job on a line's next release. In both, a boot reads far less than the changes cost. The difference is that the line's next
release can be foreseen. These rules were weighed by arithmetic, and only the last was built.

| Rule | Why not |
|---|---|
| Place at the second job | The busiest of 100 branches has a fifth of all jobs, so chance alone fills hosts again and again |
| Each byte that guests wait for buys a byte of placement | It bounds the cost by 2. But a filled host waits for nothing, so it never earns the next release |
| A release inherits its parent's jobs | Every branch of a busy trunk would be placed |
| It takes them over | Releases that are each built on one base get nothing after the first |
| **A job counts for later releases only if it booted its line's latest** | Chosen. `node/usage` has the thresholds |

The first version had a hole. Where each job builds its own image and boots it, every job boots the latest, so every host would follow every build. A job now counts for only 24 later releases.

Twelve hosts, 100 branches of four systems at 1/28 scale, Zipf popularity, 1.5 jobs a second and a rebuild every 15 s. The builds ran side by side on 16 cores that other work
saturated, so the bytes are dependable and the times only show that nothing stands out. Placement is paused for the first 120 s.

| From 120 to 200 s | MB moved | Median boot, s | Slowest |
|---|---|---|---|
| No placement, seeds 1 and 7 | 420, 492 | 4.4, 7.2 | 7.4, 12.8 |
| The new rule | 732, 662 | 4.2, 7.1 | 5.7, 14.1 |
| bd3661c, seed 7 | 1,039 | 7.4 | 13.3 |
| bd3661c, earlier, on idle cores | 9,156, against 546 | | 3.7 |

That is 1.74 and 1.35 times, or 1.17 and 1.08 over the whole runs. No image was placed. The rest is the fetching of uploads, and of successors' hot sets. On saturated cores
most hosts were always busy, which held bd3661c back. A longer run would place the busiest few images once, after 32 jobs on a host; that was not measured.
`bench/branches.sh` is a simpler form of this farm, with unrelated images and no rebuilds. In one run a host fetched 66 MB, against 48 with no placement.

A host with two guests that turns to an unrelated line is filled only at its sixth storm, unless it is warmed.

## A farm that is never quiet

Placement waited while the host's guests were busy, or most hosts' were, with no bound. Now, after two minutes, it asks each delegate for one piece at a time, at 5 MiB/s
in all, and only while the host has no more urgent fetch and is not starved of processors.

Six hosts booted one line at three jobs a second, with a release every minute, beside bd3661c on the same busy cores. This is one run.

| | MB moved, 120 to 200 s | Median and slowest boot, 120 to 160 s | 160 to 200 s |
|---|---|---|---|
| bd3661c | 258 | 3.96, 7.05 | 3.78, 4.54 |
| The trickle | 1,851 | 4.01, 7.02 | 3.72, 4.56 |

By 280 s the hosts had logged 20 finished fills of its releases, and bd3661c's none.

## The cache's size

It is half of what is free or already the cache's, so that overlays keep the rest. The cap of 128 GiB holds 80 GB that does not compress. On tmpfs the room is the guests' memory, so the
default stays at 20 GiB there.
