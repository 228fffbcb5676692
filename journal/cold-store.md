# Serving a storm from a cold store

An origin whose packs were not in the page cache sent about 1,000 MB/s at 4.6 CPU-s a GB. From memory it sent 2,680 at 1.4. fio read random blocks of 40 KiB
from the same device at 1,830 to 2,180 MB/s, direct and at depth 128. The target was 1.4 times bd3661c's rate. Direct reads gave 1.2 times. **With [a longer queue and huge pages](#a-longer-queue-and-huge-pages), two series gave 1.36 and 1.50.**

All figures are from `bench/coldstore.sh`: 200 links with five requests each, a store of 2.1 GB, and every piece checked. The origin and the askers shared 8 cores of a VM,
whose disk other work also used. Builds took turns. The *part* is how much of the image is asked for. A storm reads about 0.6, and each of two origins gets half of that.

## Three designs

| MB/s | Part 1 | 0.6 | 0.3 | CPU-s a GB |
|---|---|---|---|---|
| bd3661c's way | 890, 953, 993 | 1113, 860, 992 | 1029, 854, 959 | 4.2 to 5.4 |
| Pooled buffers, and no hash (a trial) | 890, 1324 | 914, 1055 | 653, 1110 | 2.9 to 4.3 |
| Every 2 MiB extent, at its second miss (a trial) | 1576 | 1151 | 947 | 2.6 to 4.7 |
| | | | | |
| bd3661c | 1079, 698, 862 | 902, 708, 819 | 967, 711, 1032 | 4.5 to 6.1 |
| Extents within a share of the device, 055f294 | 1177, 1123, 1323 | 1269, 875, 1127 | 1137, 861, 1071 | 3.4 to 5.2 |
| | | | | |
| bd3661c | 1003, 1014, 941 | 1030, 1074, 1109, 1093, 762, 876 | 1048, 795, 888 | 4.3 to 5.6 |
| **Direct reads on one thread** | 1213, 1268, 1134 | 1313, 1229, 1278, 1330, 900, 1010 | 1278, 1038, 983 | 3.0 to 4.3 |

**Extents** reach the target only when every piece is asked for. This device is no faster in order than at random, so what is read and never sent is a loss: at part 0.3
they read 1.6 to 3.2 times what was sent. With packs dropped from the page cache all the time, as if the image did not fit, they gained nothing (983, 820, 820 against 992, 778, 814).

**Direct reads** were chosen. They gain at any part, need no memory, and cut the 99th percentile of a piece's wait from 76 to 119 ms to 29 to 58. A guest reads one
piece after another, so that tail is what it feels. Up to four pieces at a time still go through the page cache, so a quiet origin works as before.
They use Linux's older asynchronous I/O, which containers allow more often than io_uring. `mincore` says what is cached, because a read that must not wait still starts the device.

## What that left

Alignment makes the origin read 1.16 times what it sends, so its floor here is about 1,850 MB/s, and it is at two thirds of that. The first guess was too few reads in flight.
But 1,024 waiting pieces in place of 128 gave 1,035 to 1,373, a depth of 224 as well gave 1,203 to 1,432, and batches of 32 gave 827 to 1,376. The second of those may be a small gain, but
a hung disk could then hold 1,024 threads. The profile is flat: the disk's path is a quarter, and the rest is links and Go's scheduler, since each piece wakes its link alone.

## A longer queue, and huge pages

The link's 128 turns at the disk were as many as the depth, so no read was ever ready to replace one that ended. That bound was there for threads, which a direct read does not hold.
Now 512 pieces may wait, 256 of them at the device, and only the plain reads are limited to 128. A request also used to be about ten scattered pages, each pinned and passed to the device by itself.
In a huge page it is one range.

Two series, in MB/s. Within each, the builds took turns. fio read random blocks of 40 KiB from the same packs after each round, direct and at depth 128.

| | Part 0.6 | 0.3 | CPU-s a GB | Median of the six ratios to bd3661c |
|---|---|---|---|---|
| bd3661c | 958, 899, 784 | 938, 887, 735 | 4.8 to 6.3 | |
| Direct reads, as above | 1047, 997, 1087 | 1039, 928, 1122 | 3.6 to 4.4 | 1.11 |
| Huge pages alone | 1174, 1009, 1041 | 1116, 1002, 977 | 3.4 to 4.4 | 1.21 |
| Both, as a trial | 1309, 1207, 1129 | 1199, 1197, 1113 | 3.2 to 3.8 | 1.36 |
| fio | 1876, 1780, 1855 | | | |
| | | | | |
| bd3661c | 918, 719, 719 | 902, 646, 808 | 5.1 to 5.5 | |
| Direct reads, as above | 1148, 845, 934 | 1010, 857, 1024 | 3.4 to 4.6 | 1.26 |
| The longer queue alone (60215d89) | 1084, 879, 1015 | 1117, 891, 1012 | 3.7 to 4.3 | 1.25 |
| That, on two threads (b3260b89) | 1124, 878, 1054 | 1104, 760, 1008 | 3.6 to 5.1 | 1.22 |
| **Both (c55d72b9)** | 1274, 1082, 1122 | 1091, 1096, 1205 | 3.2 to 4.0 | 1.50 |
| fio | 1883, 1298, 1408 | | | |

Neither change gains much alone. As medians of three runs, the last build has 1.56 times bd3661c's rate at part 0.6, and 1.36 at part 0.3. So it is at the target, within this disk's noise,
and not clearly past it. With alignment counted, it gets 0.67 to 0.98 of fio's rate, and is nearest when the disk is slow.

It has two costs. An origin keeps 32 MiB of buffers from its first storm on a cold store. And the 99th percentile of a piece's wait rose from 34 to 55 ms to 51 to 124, where bd3661c has 94 to 136.
The longer queue alone had 51 to 79.

A direct read is not hashed on the origin, just as one from the page cache is not. The host checks it, and after one complaint the origin checks everything.
