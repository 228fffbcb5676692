# Figures of earlier builds

These sections stood in the manual's performance page until 0.5.0, and were not measured again. "Swarmboot" and "today's build" mean the commit that the text names, or else cb7c11e, which led to 0.3.0.
The second release is 0.2.0, and the third 0.3.0. Times are in seconds, and a figure with a range is the median of three runs.

## The standard storms

40 hosts at 1 Gb/s boot 80 guests from recorded traces, all at once, from origins that share 1 Gb/s. Everything runs on one 32-core
VM, with the hosts' data in tmpfs, after 10 idle seconds. An outside referee took these figures.
[`sudo bench/storms.sh STORM SYSTEM`](../internal/lab/README.md#the-standard-storms-and-the-libtorrent-rival) runs the same storms.

| Storm | Swarmboot | libtorrent | libtorrent over Swarmboot | Second release | First working version |
|---|---|---|---|---|---|
| `same`: three boots of the image are known | **10.2** (9.3–10.6) | 19.8 (18.4–20.3) | 1.9 | 12.6 (12.1–12.7) | 19.8 (18.7–20.2) |
| `next`: a rebuilt release that has never booted | **10.1** (9.3–10.1) | 21.9 (21.1–22.0) | 2.2 | 12.2 (11.5–12.9) | 18.2 (17.1–19.9) |
| `private`: `next`, and 3% more reads that no other guest makes | **12.4** (12.4–32.1) | 28.3 (28.3–65.7) | 2.3 | 13.6 (13.4–19.7) | 19.7 (19.2–20.5) |
| `warm`: `next`, on hosts that booted the last release | **6.6** (6.4–6.8) | 20.5 (20.0–21.0) | 3.1 | 7.5 (7.5–7.6) | |
| `paused`: `same`, and a tenth of the hosts freeze; one run | **8.9** | 17.0 | 1.9 | 12.5 | |
| `blind`: no boot is known; one run | **14.3** | 62.5 | 4.4 | 14.9 | |

The 32 cores are the limit, and a local disk takes 8.2 (7.7–9.3). In the slow round of `private`, the VM's own host withheld up to
1,100 CPU-s a run. In `warm`, publishing takes 3.7 s more, and libtorrent, whose origins are given the image, 0.5. A node peaks at
1.7 GB, where the second release's took 1.4.

Today's build takes about as long as the third release. These runs of 3e63f9d (`same`) and f751f11 were on another such VM:

| Storm | Swarmboot | Third release |
|---|---|---|
| `same` | 10.0 (9.1–10.0) | 9.7 (9.5–10.0) |
| `private` | 12.8 (12.8–13.0) | 12.7 (12.4–13.4) |
| `warm` | 6.6 (6.3–6.6), after a publish of 3.9 (3.9–4.2) | 6.8 (6.8–6.8), after 3.8 (3.7–3.8) |

Those VMs' memory had been touched beforehand. These runs were on one where [new memory is dear](../internal/node/memory/doc.go), at 3 to 4.5 s a GiB:

| Storm | Swarmboot | libtorrent | libtorrent over Swarmboot |
|---|---|---|---|
| `same` | 12.9 (12.5–14.9) | 23.4 (21.8–24.9) | 1.8 |
| `next` | 12.6 (11.9–14.1) | 24.0 (23.9–24.3) | 1.9 |
| `private` | 17.4 (17.3–19.7) | 30.7 (29.5–32.6) | 1.8 |
| `warm` | 7.5 (6.6–8.0) | 22.3 (21.9–24.0) | 3.0 |

With `HOSTS=8 ORIGIN_MBIT=10000` the machine has processors to spare.

| Storm | Swarmboot | Second release | Local disk | Swarmboot on dear memory | Local disk on dear memory |
|---|---|---|---|---|---|
| `next` | 6.5 (6.5–6.6) | 6.9 (6.8–7.1) | 6.4 (6.3–6.5) | 5.6 (5.6–5.7) | 6.5 (6.3–6.9) |
| `warm` | 5.7 (5.5–5.7) | 5.7 (5.6–6.0) | As `next` | 4.3 (4.2–4.4) | As `next` |

[Keeping idle processors awake](../docs/tuning.md#let-processors-sleep) gains about 0.4 s there. It also makes the hypervisor count 2.7 times the processor
time, which a node's own count leaves out.

## Farms that are short of processors

Reads there can take over 2 s. These runs are of earlier commits, and [the journal](starvation.md) has them and the commands.

| Farm | Slowest boot | Reads over 2 s | From origins, MB | Beside it |
|---|---|---|---|---|
| 200 nodes on 7 cores | 29 (29–50) | 8 (7–184) | 270 | Second release: 64 (61–86); 23 (11–56); 347 |
| 1,003 nodes on 56 cores | 35 (34–39) | 1,142 (943–2,272) of 424,000 | 810 | First release: 52 (50–53); 2,801 (2,685–2,837); 1,030 |

[The simulator](../internal/lab/README.md#a-simulated-storm) runs 10,000 hosts. Told the origins' rate, it put the slowest boot of a cold storm of 400
36% too low, so this page gives none of its predictions.

## One guest

`bench/realguest.sh` runs Linux under QEMU's emulation, which itself takes about 250 µs of each request. These are requests a
second, as medians of three runs. At depth 16, one of vhost-user-blk's gave only 4,007.

| Load | Local file | NBD | vhost-user-blk |
|---|---|---|---|
| Read 4 KiB, depth 1 | 3,844 | 3,375 | 4,391 |
| The same with `--no-keep-awake` | 3,934 | 3,018 | 3,648 |
| Read 128 KiB, depth 1 | 3,006 | 2,573 | 3,181 |
| Read 4 KiB, depth 16 | 5,884 | 5,385 | 6,863 |
| Write 4 KiB, depth 1 | 3,239 | 2,984 | 3,935 |

A warm recorded boot takes 1.30 times its thinking over NBD, and 1.20 over vhost-user-blk (`bench/frontends.sh`, six runs). That is from
[an earlier commit](vhost-user.md). At 3c985b9 it waits 0.43 s (0.40–0.47) for writes and flushes, where the third release
waited 0.31 (0.30–0.33). On a disk that ends with its job it waits 0.21 (0.20–0.22), against 0.18 (0.17–0.19). Those are from `bench/flushes.sh`.

## Publishing

These runs of 5c401ef publish 8 GB to two origins, all on 8 cores: `taskset -c 0-7 bench/publish.sh 8GB`.

| Release | The image and the stores are | Swarmboot | Third release |
|---|---|---|---|
| The first | In memory | 17.2 (16.9–17.4) | 15.1 (14.1–17.7) |
| The next | In memory | 4.7 (4.5–4.9) | 1.8 (1.7–1.8) |
| The first | On one disk | 15.4 (14.5–15.8) | 13.6 (13.4–15.4) |
| The next | On one disk | 5.8 (5.7–6.2) | 1.6 (1.6–1.9) |

An image in memory is read twice more, since nothing else there shows every write to it.
Each origin reads from its disk every piece that a release reuses, so a next release takes at least that long: 12 s for 12 GB at 1 GB/s.
Without that reading, at 2178d1e, a next release of 30 GB took 7.3 (7.1–9.6) in six runs, on three 8-core machines with links of 80 to 110 MB/s.

A first release of 30 GB sends 12 GB at the link's speed, which took 161 s there. An earlier build, which sent 25 GB, took 86 s on a better link.
The store is 0.4 to 0.5% smaller than the second
release's. On 40 empty hosts behind such a link, `publish --warm` of a new 4 GiB image at b43e2f2 took 19.7 s (18.6–20.8), and the publish alone
20.0 (18.7–20.2). [The journal](sources.md) times packed files and registries.
