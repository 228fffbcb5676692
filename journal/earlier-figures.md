# Figures of earlier builds

The first four sections stood in the manual's performance page until 0.5.0, and were not measured again. "Swarmboot" and "today's build" mean the commit that the text names, or else cb7c11e, which led to 0.3.0.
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

## From 0.5.0 until 0.7.0

These sections stood in the performance page until the release of 0.7.0. Each holds for the commit that it names, and "0.7.0" here means a build on the way to it.
The builds that are compared took turns on AMD EPYC VMs, and each cell lists every run in its order. [rivals-0.7.0](rivals-0.7.0.md) has the runs that replaced them.

### 400 hosts

800 guests booted a generated image, and 3% of each guest's reads were of blocks that no other guest read. Each of 200 4-core VMs
ran two hosts. The two origins and the publisher had 8 cores each. Traffic ran through tunnels on those same cores. The method is
[bench/machines.sh](../bench/machines.sh).

A next release of 30 GB, of which 4% was new, was published to hosts that held the previous release. This is 0.7.0 (56b44fa9), and
no machine was left out of the figures:

| Measured from | Until | Half of the hosts | 90% of the hosts | The last host |
|---|---|---|---|---|
| The start of the publish | The disk is attached | 10.0, 12.2 | 10.0, 12.2 | 10.5, 13.9 |
| The attach | The guests have booted | 7.0, 6.4 | 8.1, 7.8 | 10.0, 10.2 |
| The start of the publish | The guests have booted (**the whole wait**) | 16.9, 18.6 | 18.1, 20.0 | **20.3, 22.7** |

On another such farm, 0.6.0's whole wait was 21.2, 25.7 and 23.1, and 90% of its hosts had booted after 16.7, 17.5 and 15.0. So
0.7.0 has shown no gain at this size. The worst read took 0.23 and 0.27. The source lay in the publisher's memory. Filling the hosts
beforehand with `warm --farm` took 56 s. The last hosts were on slower VMs. [The
journal](where-the-time-goes-2.md) shows where the time went.

On 100 such hosts, a later 0.7.0 (3ff91d12) and then 0.6.0 ran on the same machines. Their whole waits were 16.1 and 21.6, against 36.4
and 32.6. That overstates the gain, because other tenants took more of the origins' processors during 0.6.0's turn. The slowest boot from
a local disk took 17.3 there. [The journal](where-the-time-goes-3.md) has the phases.

The other runs are of 0.5.0 (24af001b with c675ebab) and a 24 GB image, on another such farm, also with its slow VMs left in. A
first image was published to empty hosts, from a publisher at 1 Gb/s. That link needs 79 s for the whole image.

| | Guests attach after | Half have booted | **Whole wait** | Reads over 2 s |
|---|---|---|---|---|
| 0.5.0 with `--early` | 37 | 83 | **96** | 3 |
| 0.4.0 | 83 | 112 | 141 | 0 |

These storms booted a published image on empty hosts:

| Storm | Median boot | Slowest boot | Worst read |
|---|---|---|---|
| 398 hosts | 17.3, 16.2 | 27.1, 28.4 | 0.86, 0.71 |
| A tenth of them and one origin are killed after 4 s | 22.5, 18.4 | 29.4, 31.1 | 0.75, 0.68 |
| 995 hosts of one lighter guest; the second run lacks 23 records | 19.6, 20.5 | 45.5, 35.2 | 1.39, 2.08 |

### An uneven farm

200 hosts booted 3,346 guests, from 2 to 64 each, on VMs of 4 or 8 cores (b10597a5). Half of the hosts had 1 Gb/s, and two of the
three sites were 10 and 30 ms away. A tenth of the hosts began empty or left the farm, and older guests were still running. The
release had 24 GB, with 12% new.

| | Guests attach after | Median boot after that | **Whole wait** | Worst read |
|---|---|---|---|---|
| 0.5.0 | 15.8, 26.3, 19.8 | 14.6, 13.1, 12.8 | **47.5, 64.4, 67.4** | 0.52 |
| 0.4.0 | 97.5, 44.7, 17.5 | 21.1, 20.7, 20.7 | Over 153, 118, 89 | 1.03 |

Processors were the limit. The median boot from a local disk took 10.0, and the network alone needs about 6. The last two pairs lack
13 of the densest hosts' records, and 0.4.0's first publish was held up by its guests' polling. [The
journal](whole-wait.md#a-fifth-of-the-large-farm) has these runs' other flaws. The simulator's predictions were up to 24%
too low here, so this page gives none of them.

### One machine, beside 0.4.0

40 hosts at 1 Gb/s boot 80 guests from recorded traces of a 4 GiB image. The origins share 1 Gb/s. Everything runs on one 32-core
VM, whose processors are the limit. A measuring program from outside the project took these figures (2fa94537), and
[bench/storms.sh](../bench/storms.sh) runs the storms that have names here.

| Whole wait | 0.5.0 | With `--early` | 0.4.0 |
|---|---|---|---|
| A next release, on hosts that hold the last | 11.0, 11.1, 10.8 | 8.9, 9.5, 9.0 | 12.3, 11.9, 11.4 |
| The time until that release is safe | 4.2, 4.1, 4.3 | 9.2, 7.9, 8.7 | 4.6, 4.4, 4.1 |
| A first image, on an empty farm | 41.6, 40.8, 40.5 | 19.9, 20.1, 19.8 | 40.4, 41.1, 40.2 |
| The time until that image is safe | 25.1, 25.2, 24.8 | 34.6, 34.8, 34.6 | 24.7, 24.7, 24.6 |

| Slowest boot | 0.5.0 | 0.4.0 |
|---|---|---|
| `same`: empty hosts, and three boots of the image are known | 9.9, 8.9, 9.9 | 14.0, 9.2, 9.5 |
| A node's peak memory in that storm, in GB | 1.14, 1.15, 1.15 | 1.35, 1.36, 1.36 |
| `private`: a next release, and 3% of each guest's reads are its own | 11.9, 11.1, 11.7 | 17.8, 13.0, 13.0 |
| `blind`: no boot is known | 14.6, 13.7, 14.5 | 20.2, 14.3, 14.3 |
| `warm`: the hosts have booted the last release | 6.4, 6.1, 6.6 | 7.0, 6.4, 6.5 |
| 20 hosts, a quarter of them at 100 Mb/s: the fast ones | 7.3, 6.9, 7.2 | 16.6, 15.3, 15.4 |
| The slow hosts in that storm | 34.7, 34.7, 35.0 | 35.4, 35.1, 35.5 |
| Half of the hosts are behind one link of 300 Mb/s: the near ones | 9.4, 9.5, 9.0 | 15.8, 14.9, 16.0 |
| The far hosts in that storm | 12.4, 12.9, 12.7 | 16.3, 15.5, 16.3 |
| 4 hosts of 32 guests, at 10 Gb/s | 8.0, 8.4, 8.2 | 10.1, 9.4, 9.6 |
| The daemons' CPU-seconds in that storm | 83, 87, 86 | 153, 144, 146 |

A VM's first run is slower, since it touches new memory. Of ten runs of `same`, the first took 19.8 and the others 9.6 to 10.5. The
tables' runs followed an untimed one. During 0.4.0's first round of the second table, the VM's own host withheld processors.

0.6.0 is [level with 0.5.0](release-0.6.0.md#after-the-later-fixes) in these storms. These runs compare 0.7.0 with it:

| | 0.7.0 | 0.6.0 |
|---|---|---|
| A next release: until guests attach (6226824c) | 2.3, 2.4, 2.3 | 3.9, 4.0, 3.7 |
| Its whole wait | 9.0, 9.2, 9.6 | 10.9, 10.5, 10.2 |
| 4 hosts of 32 guests: the slowest boot | 7.2, 7.2, 7.7 | 7.4, 7.2, 7.9 |
| `private`: the slowest boot; the daemons' CPU-seconds (1dbf31a6) | 12.3; 251 | 12.0; 265 |
| The same for `blind` | 15.1; 322 | 15.3; 336 |
| Two warm boots under `run`, by `bench/jobs.sh` | 5.20, 5.22 | 4.75, 4.77 |
| Eight such boots | 6.48, 6.56 | 6.07, 6.04 |
| `steady`: the 99th percentile on warm hosts | 6.7, 6.8, 6.7 | 7.0, 6.3, 6.5 |
| The same on empty hosts | 7.4, 7.2, 7.2 | 7.4, 6.7, 6.7 |
| The whole machine's CPU-seconds in that storm | 1,298, 1,332, 1,296 | 3,001, 2,714, 2,704 |
| fio, one request at a time: thousands of 4 KiB reads a second (7f137526) | 25.0, 21.9, 32.9 | 24.6, 25.3, 34.1 |
| The same, of pieces that are not yet decoded | 7.8, 7.8, 8.5 | 8.5, 9.5, 13.0 |
| Its 128 KiB writes | 4.1, 4.2, 5.2 | 5.0, 5.3, 5.8 |
| Its 4 KiB writes, each of them flushed | 2.8, 2.8 | 2.0, 1.9 |

On this large and mostly idle machine, 0.7.0 [lets processors sleep](../docs/tuning.md#let-processors-sleep). That halves the machine's
processor time in `steady`. It [costs](one-request-at-a-time.md) a boot 3 to 5%, and a lone guest up to a fifth of its
requests a second. The fio rows are short runs of the loads in `bench/fio.sh`.

Under `run`, 0.7.0 syncs a guest's flushes, which 0.6.0 skipped. [The journal](spare-threads.md#the-result) has fio's
other loads.

### Beside other systems

**dnbd3** is a system of caching proxies in fixed trees, with compression and prefetch added. It verifies and encrypts nothing, and
a failed host stalls those below it. The first row is of 23b2da3b, and the others of 1dbf31a6. In an earlier sitting, with
23b2da3b, dnbd3 was ahead in both of those storms: 12.8 against 14.6 in `private`, and 13.7 against 18.8 in `blind`.

| Storm | Swarmboot | dnbd3 |
|---|---|---|
| A next release's whole wait | **9.6, 9.8, 9.3** | 14.2, 14.9, 14.1 |
| `private` | **12.3** | 16.1 |
| `blind` | 15.1 | 15.4 |

**libtorrent** is [a BitTorrent swarm under NBD](../bench/libtorrent), with urgent reads and prefetch added. Swarmboot's first
working version, 87ed383, ran beside it (61b59f51):

| Storm | Swarmboot | First version | libtorrent | Local disk |
|---|---|---|---|---|
| A next release's whole wait | **12.5, 11.3, 11.1** | | 29.9, 29.4, 29.4 | |
| `private` | **13.7, 13.5, 13.8** | 24.2, 23.8, 22.8 | 29.7, 29.0, 28.7 | 8.7, 8.2, 8.4 |
| `blind` | **17.6, 16.9, 16.4** | 30.9, 29.7, 29.6 | 64.0, 61.1, 68.8 | |

Both rivals' origins are given a new image at no cost, and their hosts keep nothing from the last release.

### One guest's disk

These are thousands of random 4 KiB requests a second, with 32 in flight. The reads are of pieces that the host has on disk but
not in memory. [The journal](queued-requests.md) has the method and the builds.

| Load | NBD | vhost-user-blk | 0.4.0 over NBD | qemu-nbd on qcow2 |
|---|---|---|---|---|
| Reads | 41, 34, 42 | 41, 39, 44 | 7.5, 7.4, 7.7 | 23 to 61 |
| Writes | 73, 70, 77 | 57, 57, 54 | 31, 28, 33 | 31 to 35 |

`bench/file-cache.sh` times a `--file` of 256 MiB whose pieces the node has. These are the seconds of three runs, on four cores of a busy
machine (43c28626). [The journal](one-writer-for-a-file.md) has more loads.

| Using a `--file` | 0.7.0 | 0.6.0 | 0.5.0 |
|---|---|---|---|
| Reading with `dd bs=4k` | 0.24, 0.20, 0.23 | 2.13, 2.21, 2.86 | 0.22, 0.23, 0.23 |
| Reading a private mapping | 0.32, 0.27, 0.33 | 0.43, 0.48, 0.46 | 0.30, 0.32, 0.30 |
| Mapping a read-only file for the second time | 0.22, 0.20, 0.24 | 0.48, 0.51, 0.52 | 0.37, 0.43, 0.44 |
| Writing with `dd bs=1M` | 0.62, 0.40, 0.48 | 0.33, 0.39, 0.42 | 0.41, 0.55, 0.68 |
| 20,000 direct writes of 4 KiB, from 16 threads | 2.07, 1.01, 1.05 | 0.46, 0.46, 0.56 | 0.42, 0.49, 0.54 |
| The same through AIO | 0.49, 0.39, 0.37 | 0.38, 0.48, 0.45 | 0.39, 0.38, 0.48 |

The kernel takes a file's writes one at a time, unless they are both direct and asynchronous. So give QEMU `aio=native` together
with `cache=none`.

`bench/parts.sh` times page faults on a private mapping of a part of 256 MiB. These are the milliseconds of three runs, on four cores of a
busy machine, with the origin on loopback.

| The pages come from | Every page, in order | 500 pages at random |
|---|---|---|
| A local file in the page cache | 22, 20, 20 | 2.9, 2.8, 2.6 |
| A part that another guest has read | 18, 19, 16 | 2.3, 2.6, 2.6 |
| A part whose pieces the node has in memory | 118, 119, 123 | 52, 49, 48 |
| The same through a `--file` | 172, 158, 161 | 80, 76, 64 |
| A part on an empty host, with no profile | 593, 549, 661 | 456, 98, 85 |

### Publishing

A next release of 30 GB, with 4% new, went from memory to two origins with no hosts (c716be33). Each of the three VMs had 8 cores, and
plain TCP between them carried 140 to 220 MB/s. One origin's VM lost half of its processor time to its host.

| | Seconds | What limits it |
|---|---|---|
| The next release is bootable | 8.2, 7.8, 7.1 | The slow origin, and then the origins' disks, which reread 11.5 GB at 2.7 GB/s together |
| The publisher's processor time | 40, 38, 36 | Compressing the new bytes, hashing all of them, and copying them from the page cache |
| A first image of 30 GB is bootable | 92 | The link, which carried 12.4 GB |

So give origins quick disks, and a publisher at least 8 cores. [bench/rebuild.sh](../bench/rebuild.sh) lays out such a farm on one
machine, and [the journal](reading-beside-sending.md) has the details.

`bench/kinds.sh` publishes a next release of 1 GiB into a store, on 8 cores (04e7de29). The last column is a tool that only reads
the source. A device is read twice, to prove that it did not change.

| Source | 0.5.0 | 0.4.0 | Reading it |
|---|---|---|---|
| A raw file | 0.45, 0.42, 0.40 | 0.39, 0.42, 0.38 | 0.05 |
| A block device | 0.77, 0.80, 0.68 | 1.35, 1.14, 1.37 | 0.16 |
| A URL with `--sha256` | 1.57, 1.68, 1.47 | 1.43, 1.48, 1.51 | 0.83 |
| `.raw.zst` | 1.83, 1.48, 1.65 | 1.57, 1.71, 1.63 | 1.05 |
| `.raw.gz` | 5.91, 7.03, 6.39 | 6.29, 5.83, 6.60 | 6.02 |

A next release of 30 GB that was not in the page cache was [bootable after 12.1 and
10.7](reading-the-change.md#whole-readings), where `dd` took 13.9 to read it. That was in 0.5.0, and an origin
must now also read the reused pieces first. With `bench/changes.sh 4GB 160 overlay` on 4 cores and one shared disk, an overlay is
bootable after 5.7, 4.6 and 4.0, where 0.5.0 took 2.0, 2.0 and 1.8.

With `--early`, a 16 MiB overlay on 4 GB is bootable after 0.75, 0.71 and 0.76, where 0.5.0 took 0.24, 0.20 and 0.19 (0e1cfe4a). The
one origin shared 32 cores with the publisher, and had its store in the page cache. [The
journal](release-0.6.0.md#after-the-later-fixes) has the script.

### S3

`bench/bucket.sh` gave these times in seconds, with an image that cannot be compressed. SeaweedFS 4.18 ran on loopback, and shared 4 cores of a busy
Xeon VM with the commands. All files were in memory.

| | 16 MiB | 1 GiB | 1 GiB, with a file or a folder |
|---|---|---|---|
| `curl` sends it | 0.16, 0.13, 0.13 | 4.26, 4.73, 4.87 | |
| `curl` fetches it | 0.04, 0.03, 0.02 | 0.91, 0.97, 0.90 | |
| `publish` | 0.10, 0.09, 0.09 | 2.40, 2.61, 2.62 | 1.49, 1.53, 1.43 |
| `publish --sha256` | 0.09, 0.09, 0.10 | 2.00, 2.20, 2.35 | |
| A first `backup` | 0.17, 0.20, 0.20 | 4.97, 5.40, 5.32 | 0.69, 0.84, 0.72 |
| The next, after a release of 4% | 0.10, 0.09, 0.09 | 1.49, 1.46, 1.50 | 0.49, 0.55, 0.53 |
| `restore` | 0.06, 0.05, 0.06 | 1.38, 1.40, 1.31 | |

With 30 ms added to each request, `backup` [reads back](backups-in-a-bucket.md#the-check) about 200 MB a second.

### The origins under a large fleet

These use stand-in hosts, which make no disks, on one 32-core VM with the origins.

[`bench/tagstorm`](../bench/tagstorm/main.go) starts 16,000 lookups of a moving tag in one second (130bc6d). In six runs of each
case, no lookup failed or gave an old answer. The slowest took 0.9 to 1.9. If the log's leader was killed halfway, the slowest took
1.5 to 1.9, and if the leader was paused, 1.6 to 3.8.

[`bench/fleet`](../bench/fleet/main.go) restarts both origins under 5,000 hosts, nine times (88e0ecd8). 0.4.0 ran on another such VM.

| | All hosts are back after | The same while all hosts attach | An origin's peak memory |
|---|---|---|---|
| 0.5.0 | 1.6 to 1.9 | 2.7, 2.4, 2.2, and no attach failed | 1.0 GB |
| 0.4.0 | 3.7 to 7.9 | 11.1, 12.8, 12.2, and all failed | 2.1 to 2.6 GB |

With origins and hosts all on 12 cores, 0.5.0 takes 2.7 to 3.6.

While 1,000 hosts report 16,000 booting guests, `farm` takes 0.07 to 0.14 s. That is six calls in two runs of
`bench/fleet -hosts 1000 -guests 16 -restarts 0`, with the origins and the hosts on four shared cores (3aaf686b).
