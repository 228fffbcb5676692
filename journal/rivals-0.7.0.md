# 0.7.0 beside 0.6.0 and the rivals

Four 32-core AMD VMs ran these, one after another. "Now" is 11f9706d in the storms, and 5a43535b in `fresh` and everything after it. dnbd3 is its commit 9332042, and the first version is 87ed383.
Each round ran 7247799c and dnbd3, and then today's build, the local disk and the first version. Cells have every timed run in its order, in seconds. No run read a wrong byte.

## The targets

Ratios are of medians, over 7247799c.

| Case | Target | Measured | Verdict |
|---|---|---|---|
| `landing`, over dnbd3 | 0.5 | 0.52, and 0.59 [on a calmer VM](#landing-again) | Missed |
| `landing`: until guests attach; the whole wait | 0.5; 0.7 | 0.69; 0.86, and 0.65; 0.88 there | Missed |
| `fresh`, the whole wait | 0.8 | 0.96 | Missed |
| 16 GiB on disks of 1 GB/s: raw; overlay | 0.5 | 0.50; 0.53 | Just met; just missed |
| The same when following the build, from its end | 0.25 | 0.11 | Met, but the build was slower |
| `dense`: CPU-s; the slowest boot | 0.5; 0.85 | 0.99; 0.96 | Missed |
| `private`: the same | 0.7; 0.8 | 0.92; 1.00 | Missed |
| `blind`: the same | 0.7; 0.8 | 1.01; 1.05 | Missed |
| Ahead of dnbd3 | In every healthy storm | In all but `blind`, at 1.01 | Missed |
| 500 idle jobs: memory; threads; processor time | 0.25 | 0.84; 0.96; 0.37 | Missed |
| `steady`: the 99th percentile on warm; on empty hosts | 0.75 | 1.02; 1.00 | Missed |
| `steady`: the machine's processor time | 0.4 | 0.49 | Missed |
| No load of `bench/fio.sh` is a twentieth slower | 0.95 | The worst is 0.96, on 8 cores | Met there, but [not on 32](one-request-at-a-time.md) |

The local disk alone takes 0.71 of 7247799c's whole wait in `landing`, and 0.43 of dnbd3's. In `dense` and `steady` it is no quicker than Swarmboot. So most of what is left in those three is the replay on shared cores.

## The judge's storms

One untimed storm came first on each of the first two VMs. `landing` had the first. Its host withheld 64, 68 and 0.3 CPU-s in the turns of 7247799c and dnbd3, and 12, 33 and 3 in ours.
**So the first two rounds favour today's build,** and the third is the fairest. The second and third VMs lost at most 27 CPU-s in a turn.

| Storm | System | Slowest boot | Median boot | Daemons' CPU-s | Worst read, ms |
|---|---|---|---|---|---|
| `landing` | Now | 7.68, 6.77, 7.19 | 6.89, 6.05, 6.53 | 127, 106, 119 | 96, 103, 156 |
| | 7247799c | 7.26, 7.01, 6.31 | 6.63, 6.23, 5.76 | 119, 113, 96 | 151, 124, 77 |
| | dnbd3 | 16.50, 16.51, 13.59 | 15.22, 15.45, 12.72 | 312, 313, 274 | 179, 495, 181 |
| | Local | 7.68, 7.87, 8.09 | 6.87, 7.03, 7.20 | 80, 83, 87 | 12, 20, 24 |
| `fresh` | Now | 9.50, 9.38, 9.49 | 8.52, 8.49, 8.67 | 215, 212, 214 | 44, 104, 48 |
| | 7247799c | 14.54, 13.95, 15.65 | 13.22, 12.53, 14.40 | 364, 341, 377 | 108, 112, 98 |
| `private` | Now | 11.56, 11.96, 12.11 | 11.17, 11.43, 11.57 | 238, 244, 250 | 241, 249, 260 |
| | 7247799c | 11.99, 12.09, 11.65 | 11.44, 11.67, 11.18 | 264, 266, 253 | 433, 213, 161 |
| | dnbd3 | 16.75, 14.07, 13.65 | 15.97, 13.10, 12.76 | 383, 286, 277 | 211, 176, 189 |
| | First version | 19.48, 19.88, 20.13 | 18.43, 18.75, 18.96 | 452, 459, 463 | 233, 297, 220 |
| | Local | 7.90, 7.90, 7.77 | 7.00, 7.05, 6.90 | 84, 85, 83 | 15, 13, 16 |
| `blind` | Now | 14.60, 15.25, 15.31 | 12.79, 13.35, 13.36 | 308, 319, 320 | 161, 115, 148 |
| | 7247799c | 14.27, 15.49, 14.58 | 13.27, 13.87, 12.91 | 317, 340, 315 | 127, 114, 190 |
| | dnbd3 | 15.08, 15.11, 14.68 | 14.23, 14.27, 13.85 | 296, 296, 287 | 37, 30, 35 |
| | First version | 23.80, 23.77, 25.89 | 22.39, 22.42, 24.34 | 567, 561, 605 | 158, 168, 174 |
| | Local | 8.18 | 7.49 | 87 | 31 |
| `dense` | Now | 7.22, 7.17, 7.18 | 6.57, 6.49, 6.55 | 77, 75, 76 | 58, 52, 137 |
| | 7247799c | 7.52, 7.51, 7.13 | 6.91, 6.91, 6.46 | 77, 78, 73 | 68, 49, 60 |
| | dnbd3 | 9.29, 9.97, 9.40 | 8.45, 9.04, 8.55 | 143, 151, 143 | 73, 40, 35 |
| | First version | 12.07, 12.18, 13.35 | 11.13, 11.20, 12.27 | 191, 194, 210 | 98, 79, 83 |
| | Local | 8.66, 8.50, 8.73 | 7.86, 7.76, 7.90 | 122, 119, 122 | 46, 26, 33 |
| `paused` | Now | 9.12, 8.99, 8.77 | 8.75, 8.60, 8.40 | 253, 244, 242 | 323, 406, 352 |
| | 7247799c | 9.10, 9.91, 8.99 | 8.77, 9.59, 8.60 | 261, 276, 254 | 384, 108, 334 |
| | dnbd3, with 72 late reads each time | 26.59, 26.87, 26.65 | 26.13, 26.31, 26.13 | 251, 257, 252 | 13,995, 13,992, 13,941 |
| | First version | 16.40 | 15.46 | 400 | 121 |
| `steady` | Now | 7.08, 6.82, 6.91 | 5.82, 5.74, 5.92 | 344, 335, 360 | 70, 82, 57 |
| | 7247799c | 6.92, 6.60, 6.97 | 5.71, 5.58, 5.81 | 384, 323, 351 | 93, 141, 73 |
| | Local | 6.77 | 5.99 | 163 | 10 |

| | Now | 7247799c | dnbd3 |
|---|---|---|---|
| `landing`: guests attach | 2.82, 2.66, 2.32 | 3.87, 4.00, 3.75 | 1.62, 1.90, 1.38 |
| The whole wait | 10.50, 9.44, 9.51 | 11.13, 11.01, 10.05 | 18.12, 18.41, 14.97 |
| The release is safe | 2.96, 2.82, 2.47 | 4.37, 4.28, 4.07 | |
| `fresh`: guests attach | 28.70, 27.97, 28.49 | 25.02, 25.30, 24.67 | |
| The whole wait | 38.20, 37.35, 37.98 | 39.56, 39.25, 40.33 | |
| `steady`: the 99th percentile on warm hosts | 6.63, 6.45, 6.69 | 6.52, 6.32, 6.60 | |
| The same on empty hosts | 7.08, 6.82, 6.91 | 6.92, 6.45, 6.97 | |
| The release is bootable | 2.41, 2.53, 2.58 | 3.78, 3.70, 3.79 | |
| The machine's CPU-s, with the set-up | 1,325, 1,280, 1,376 | 2,678, 2,666, 2,714 | |

In `fresh`, the boots gain 5.1 s from fetching during the upload, and the upload loses 3.5 s.

For lack of time, the local disk ran `blind` and `steady` once and `paused` never, and the first version ran `paused` once and was not tried in `landing`, `fresh` or `steady`. dnbd3 did not run `fresh`, and cannot run `steady`.
libtorrent was not run, since it took [twice dnbd3's time](earlier-figures.md#beside-other-systems).

## Landing again

The first VM's theft had flattered the headline, so `landing` ran again on a fourth VM, with 2305f033, after one untimed `private`. The performance page's picture shows these runs.

| | Now | 7247799c | dnbd3 | Local |
|---|---|---|---|---|
| The whole wait | 9.47, 9.30, 9.80 | 12.94, 10.41, 10.74 | 16.28, 15.26, 16.17 | 7.78, 7.92, 8.06 |
| Guests attach | 2.28, 2.54, 2.62 | 3.93, 3.87, 3.95 | 1.70, 1.57, 1.71 | |
| The daemons' CPU-s | 123, 106, 118 | 176, 102, 108 | 297, 279, 296 | 83, 84, 87 |

The host withheld 34, 1 and 3 CPU-s in the turns of 7247799c and dnbd3, and 1, 2 and 5 in ours. Here the local disk itself takes 0.49 of dnbd3's time, so half would need a publish of no time at all.

## 16 GiB on disks of 1 GB/s

Each script needs about 200 s, so the earlier limits were simply too short. The lines that `bench/device` logs are go-fuse's `trySplice`, about a read that is larger than a pipe. The runs succeed in spite of them.

| | Now | 7247799c |
|---|---|---|
| A raw file: bootable; safe | 4.44, 4.45, 4.36; 7.94, 8.16, 8.07 | 9.06, 8.87, 8.41; 9.34, 9.39, 8.86 |
| An overlay: bootable; safe | 4.60, 4.46, 4.60; 8.22, 7.97, 8.06 | 8.68, 8.80, 8.70; 8.98, 9.10, 8.98 |
| `qemu-img convert -r 1000M`: from its end until bootable | 0.94, 0.89, 0.98 | 8.44, 8.45, 8.48 |
| The build | 28.26, 19.83, 18.70 | 16.46, 16.46, 16.47 |
| From its start until bootable | 29.2, 20.7, 19.7 | 24.9, 24.9, 25.0 |

**Counted from the build's start, following gives 0.83 and not 0.11.** The builder shared the publisher's 8 cores. The first run was also the first to touch the memory of the built file, which may be why it was so slow. That was not tested.

## Commands and front ends

Four groups of scripts ran at once, on 8 cores each, with their files in memory. Both builds ran today's scripts, in three alternating rounds.
`bench/commands.sh` no longer ran under either build, since it lacked `--origins none` and a witness. It has them now. Small is 10 hosts and 64 MB, and large is 50 hosts and 8 GB.

| Command | Small: now | Small: 7247799c | Large: now | Large: 7247799c |
|---|---|---|---|---|
| The image's generator alone | 0.081, 0.079, 0.076 | 0.08, 0.069, 0.075 | 4.213, 4.73, 5.144 | 4.625, 4.394, 4.29 |
| `publish --store` of a first image, from a pipe | 0.208, 0.213, 0.218 | 0.203, 0.179, 0.177 | 11.835, 12.29, 12.273 | 11.159, 12.058, 10.911 |
| `publish --tag` of a next release, from a pipe | 1.108, 1.117, 1.082 | 1.167, 1.099, 1.1 | 4.417, 4.457, 4.806 | 4.796, 5.003, 5.029 |
| `publish` of a next release, over HTTPS from `socat` | 0.409, 0.339, 0.442 | 0.391, 0.363, 0.361 | 20.354, 20.185, 22.184 | 21.505, 20.41, 21.615 |
| `publish` of 64 KiB | 0.056, 0.053, 0.059 | 0.052, 0.054, 0.053 | 0.052, 0.051, 0.061 | 0.074, 0.071, 0.081 |
| `tag` | 0.033, 0.033, 0.032 | 0.033, 0.032, 0.034 | 0.036, 0.036, 0.038 | 0.043, 0.034, 0.039 |
| `run` of an empty job | 0.059, 0.062, 0.066 | 0.05, 0.05, 0.051 | 0.185, 0.179, 0.215 | 0.156, 0.135, 0.156 |
| An attach through the API | 0.017, 0.017, 0.019 | 0.017, 0.016, 0.017 | 0.018, 0.015, 0.02 | 0.02, 0.016, 0.02 |
| A detach through the API | 0.011, 0.011, 0.013 | 0.011, 0.012, 0.011 | 0.011, 0.01, 0.014 | 0.013, 0.01, 0.012 |
| `drain` | 0.032, 0.033, 0.032 | 0.032, 0.031, 0.031 | 0.032, 0.03, 0.035 | 0.034, 0.032, 0.034 |
| `drain --undo` | 0.033, 0.033, 0.034 | 0.032, 0.031, 0.031 | 0.033, 0.031, 0.034 | 0.033, 0.037, 0.034 |
| `commit` of 1,000 scattered writes | 0.24, 0.241, 0.257 | 0.249, 0.225, 0.236 | 1.401, 1.387, 1.593 | 1.536, 1.611, 1.639 |
| With an origin paused: `publish --tag` of 64 KiB | 1.052, 1.058, 1.061 | 1.063, 1.058, 1.062 | 1.062, 1.063, 1.069 | 1.079, 1.066, 1.081 |
| With an origin paused: `tag` | 1.028, 1.029, 1.03 | 1.029, 1.029, 1.029 | 1.033, 1.032, 1.029 | 1.036, 1.028, 1.034 |
| With an origin paused: `run` | 0.104, 0.1, 0.112 | 0.102, 0.099, 0.1 | 0.117, 0.115, 0.124 | 0.1, 0.104, 0.119 |
| With an origin paused: `publish --tag` of a next release | 1.151, 1.145, 1.161 | 1.146, 1.157, 1.138 | 5.349, 5.075, 5.459 | 5.177, 5.218, 5.78 |
| `images` | 0.021, 0.02, 0.022 | 0.019, 0.019, 0.02 | 0.02, 0.019, 0.02 | 0.02, 0.019, 0.019 |
| `vms --all` | 0.021, 0.02, 0.023 | 0.018, 0.019, 0.022 | 0.024, 0.021, 0.027 | 0.022, 0.021, 0.021 |
| `rm` and `gc` of 64 KiB | 0.113, 0.118, 0.12 | 0.124, 0.11, 0.126 | 0.248, 0.244, 0.211 | 1.108, 0.904, 0.923 |
| `gc` of a release | 0.07, 0.07, 0.082 | 0.076, 0.079, 0.091 | 0.328, 0.17, 0.167 | 1.029, 0.663, 1.05 |

`bench/fio.sh`, in requests a second:

| Load | Now | 7247799c | The rival, in our turn | The rival, in 7247799c's turn |
|---|---|---|---|---|
| First reads of 128 KiB, depth 1 | 3286, 3386, 3265 | 3627, 3427, 3440 | 8046, 7821, 7854 | 8563, 8235, 8917 |
| Reads of 4 KiB, depth 1 | 30896, 34783, 27784 | 31928, 29537, 31796 | 13506, 12648, 11907 | 14919, 13422, 15498 |
| Reads of 4 KiB, depth 16 | 87282, 97264, 86915 | 82933, 84066, 83434 | 55360, 53261, 49186 | 59810, 55302, 57438 |
| Reads of 128 KiB, depth 1 | 19728, 18356, 17842 | 19572, 17472, 18708 | 9235, 8256, 7751 | 9407, 8452, 10327 |
| Reads of 128 KiB, depth 16 | 38488, 38722, 30199 | 31467, 29494, 38146 | 15511, 14540, 12696 | 14690, 13712, 17272 |
| Writes of 4 KiB, depth 1 | 23159, 23100, 19895 | 22633, 19825, 22467 | 8283, 7145, 6717 | 10093, 8171, 10903 |
| Writes of 4 KiB, depth 16 | 67736, 64670, 65393 | 59964, 64566, 87127 | 35080, 40760, 36395 | 45008, 37976, 43245 |
| Writes of 4 KiB, each flushed | 12541, 12423, 12292 | 11825, 11510, 10861 | 8580, 9885, 9208 | 8770, 7135, 9664 |
| Writes of 128 KiB, depth 1 | 5748, 6252, 5969 | 5781, 5925, 6010 | 3736, 6755, 4145 | 4074, 4110, 3787 |
| Writes of 128 KiB, depth 16 | 7387, 7581, 7342 | 7577, 6883, 7239 | 5615, 6955, 4817 | 4640, 5325, 3999 |
| Writes of 128 KiB, each flushed | 4919, 5025, 4990 | 4993, 4388, 5027 | 2640, 3786, 2025 | 2876, 3549, 3759 |

`bench/queued.sh`, in requests a second:

| Load | Now | 7247799c |
|---|---|---|
| Reads, depth 1, NBD | 5412, 5423, 5089 | 5397, 5069, 5291 |
| Reads, depth 1, vhost-user-blk | 5199, 5424, 4845 | 5916, 5656, 5595 |
| Reads, depth 1, qemu-nbd | 17249, 14435, 12333 | 18945, 17743, 18864 |
| Reads, depth 32, NBD | 38687, 35019, 32132 | 37948, 34604, 37069 |
| Reads, depth 32, vhost-user-blk | 42785, 34372, 34247 | 38825, 34181, 35828 |
| Reads, depth 32, qemu-nbd | 57167, 40603, 41423 | 55134, 48636, 36233 |
| Writes, depth 1, NBD | 24311, 20249, 21325 | 21132, 20511, 20514 |
| Writes, depth 1, vhost-user-blk | 27264, 26345, 23687 | 24925, 24617, 25722 |
| Writes, depth 1, qemu-nbd | 16435, 14546, 14779 | 15007, 15124, 15006 |
| Writes, depth 32, NBD | 80189, 77926, 76616 | 78965, 77142, 78363 |
| Writes, depth 32, vhost-user-blk | 71037, 62037, 57503 | 55593, 51721, 61213 |
| Writes, depth 32, qemu-nbd | 40063, 36555, 34739 | 40922, 36601, 40607 |

`bench/file-cache.sh`:

| Load | Now | 7247799c |
|---|---|---|
| Reading with `dd bs=4k` | 0.255, 0.235, 0.218 | 5.467, 5.266, 4.451 |
| Reading a private mapping | 0.403, 0.379, 0.406 | 0.491, 0.515, 0.475 |
| Mapping a read-only file for the second time | 0.212, 0.197, 0.194 | 0.58, 0.577, 0.507 |
| Writing with `dd bs=1M` | 0.485, 0.515, 0.61 | 0.408, 0.422, 0.365 |
| The same, direct | 0.362, 0.407, 0.45 | 0.407, 0.401, 0.393 |
| 20,000 direct reads of 4 KiB, through AIO | 0.379, 0.369, 0.442 | 0.31, 0.273, 0.268 |
| 20,000 direct writes of 4 KiB, through AIO | 0.622, 0.723, 0.75 | 0.648, 0.573, 0.561 |
| The same writes from 16 threads | 3.314, 3.221, 3.592 | 0.636, 0.593, 0.545 |

| Other scripts | Now | 7247799c |
|---|---|---|
| `frontends.sh`: a boot over NBD | 4.38, 4.31, 4.33 | 4.18, 4.29, 4.22 |
| Over vhost-user-blk | 3.92, 3.96, 3.99 | 3.75, 3.81, 3.82 |
| The node's CPU-s a guest: NBD; vhost-user-blk | 0.68, 0.64, 0.67; 0.58, 0.57, 0.58 | 0.59, 0.65, 0.60; 0.47, 0.49, 0.49 |
| `backup.sh`, 16 MiB: first; next | 0.040, 0.038, 0.044; 0.034, 0.030, 0.035 | 0.039, 0.043, 0.039; 0.029, 0.030, 0.038 |
| 1 GiB: first; next | 0.43, 0.43, 0.46; 0.23, 0.25, 0.24 | 0.53, 0.52, 0.55; 0.34, 0.40, 0.33 |
| `idle.sh`, 500 jobs: MiB | 5,037, 5,061, 5,084 | 5,999, 5,975, 6,000 |
| Threads | 11,788, 11,747, 11,836 | 12,301, 12,335, 12,340 |
| The jobs' cores; the node's | 0.34, 0.31, 0.36; 0.12, 0.11, 0.13 | 0.93, 0.90, 1.01; 0.40, 0.40, 0.46 |

[The performance page](../docs/performance.md#one-guests-disk) has the runs of `parts.sh` and `bucket.sh`, which 7247799c cannot run. `export`, `run --standalone`, packed sources and QEMU's snapshots were not timed again.

### The regressions, none of which was fixed

- **Direct writes to a `--file` from 16 threads take 5.6 times as long.** That is the price of [one writer for a file](one-writer-for-a-file.md), which was chosen for safety. The earlier runs on four cores had shown only 2.3.
  The same writes through AIO take 1.26 times as long, and such reads 1.39.
- An empty job under `run` takes a fifth longer, which is 12 to 29 ms. A first `publish --store` takes a tenth to a fifth longer. Neither was profiled.
- The upload of a first image to a farm of empty hosts takes 1.14 times as long, as above.
