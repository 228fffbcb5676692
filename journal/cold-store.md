# Serving a storm from a cold store

An origin whose packs were not in the page cache sent about 1,000 MB/s at 4.6 CPU-s a GB. From memory it sent 2,680 at 1.4. fio read random blocks of 40 KiB
from the same device at 1,830 to 2,180 MB/s, direct and at depth 128. The target was 1.4 times bd3661c's rate. **It was missed: the rate is about 1.2 times.**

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

## What is left

Alignment makes the origin read 1.16 times what it sends, so its floor here is about 1,850 MB/s, and it is at two thirds of that. The first guess was too few reads in flight.
But 1,024 waiting pieces in place of 128 gave 1,035 to 1,373, a depth of 224 as well gave 1,203 to 1,432, and batches of 32 gave 827 to 1,376. The second of those may be a small gain, but
a hung disk could then hold 1,024 threads. The profile is flat: the disk's path is a quarter, and the rest is links and Go's scheduler, since each piece wakes its link alone.

A direct read is not hashed on the origin, just as one from the page cache is not. The host checks it, and after one complaint the origin checks everything.
