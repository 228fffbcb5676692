# 400 hosts with a machine each

The next release now boots faster than the lab's local disk, with 0.4 of efbb8a3's waiting. A cold storm takes 0.7 of efbb8a3's time, where the aim was 0.6, and the origins still send a third of what plain TCP does.
No record had a wrong byte, and no read took over 0.93 s.

## The farm

400 VMs of 4 cores and 16 GB, `gen:30GB`, two guests a host with 3% private reads, racks of 20 and default flags. The origins had 8 cores, and their stores were read into the page cache before each cold storm, as they are after a publish.
Traffic ran through tunnels on the same cores, with round trips of 2 ms. Nodes idled for 15 s before a cold storm. The builds were 3ed2604 and efbb8a3, in turn, under efbb8a3's stand-in guests. Times are in seconds.

**A mistake spoils half of it.** After the second pair of cold storms, the records had outgrown what could be copied off the machines, and the farm was dissolved before anyone noticed. Those storms have 285 hosts' records. The lost ones were the largest, which
leans toward slow hosts: in three storms with all records, the same 285 had 8 to 15 of the 20 slowest hosts, and their slowest boot was 0.77, 1.0 and 0.85 of the farm's. So a starred row's slowest boot is too low, for either build. Sum records up where they lie.

## Cold

The first two pairs had the same two origin machines and the same store. In the third, each build had its own.

| Build | Median | Slowest | Node CPU-s | From origins, GB | An origin's MB/s | Its segments in, a second | Its CPU-s a GB |
|---|---|---|---|---|---|---|---|
| efbb8a3 | 20.6 | 38.7 | 16.8 | 8.67 | 241 | 74,000 | 5.2 |
| 3ed2604 | 17.6 | 27.0 | 7.8 | 7.53 | 220 | 53,000 | 5.5 |
| efbb8a3 | 28.4 | over 41.3: two guests were cut off | 17.7 | 8.17 | 158 | 63,000 | 7.3 |
| 3ed2604 | 18.6 | 29.1 | 8.1 | 7.52 | 212 | 53,000 | 5.4 |
| efbb8a3* | 23.3 | 29.7 | 16.2 | | 214 | 71,000 | 6.0 |
| 3ed2604* | 15.6 | 23.2 | 8.1 | | 248 | 57,000 | 5.7 |

Bytes are what each host had counted when its own guests finished. An origin's figures are for seconds 2 to 7. In efbb8a3's second run, 1.7 of an origin's cores were stolen.

| Target | Aim | Measured | Verdict |
|---|---|---|---|
| Median boot, over efbb8a3's | 0.6 | 0.85, 0.65, 0.67 | Missed |
| Slowest boot | 0.6 | 0.70, at most 0.71 | Missed |
| A node's CPU-s | 0.5 | 0.47, 0.46, 0.50 | Met |
| Origins' bytes, over the 7.4 GB of distinct pieces | 1.05 | 1.02, 1.02 | Met |
| An origin's rate, over plain TCP streams' to the same hosts (680 MB/s) | 0.85 | 0.32 | Missed |
| An origin's CPU-s a GB, over efbb8a3's with a warm store | 0.35 | 0.74 to 1.06 | Missed |

**The storm is now one flat stretch:** both origins send about 220 MB/s for 17 s, and then stop. The gain came from sending less, and from hosts that keep up, not from a faster origin.
[Gathering](gathering.md) cut an origin's incoming segments by a quarter, and with 200 nodes on 40 machines it had raised the rate by a tenth. Here it did not. Each link carries 45 pieces a second, so it gathers about two.
That the tunnel's cost for each packet and peer is the limit is likely, but was not shown. A run that gathered four times as long was spoiled, since its origins started late. The next design to try is fewer links to an origin,
such as one host of each rack asking for the rack's roots. [Inlets](inlets.md) are that design, and have the floors. They were measured with 100 hosts, not 400, and were not kept.

## The next release

Each build's hosts had played the last cold storm, and then placed the release: `warm --farm --wait` took 23 s with efbb8a3 and 33 with 3ed2604. The median host had then [filled](filling-hosts.md) its cache two minutes after that storm, and at least six in seven after three.
The next release was published from a file, on one 8-core machine: 32.3 s with efbb8a3 and 12.5 s with 3ed2604, one run each. 3ed2604's first storm began 14 s after that, and efbb8a3's two minutes after its own.

| Build | Median | Slowest of 285 hosts | Boot less thinking: median, 90th percentile | Reads over 1 ms | From peers, MB | Node CPU-s |
|---|---|---|---|---|---|---|
| 3ed2604* | 4.8, 4.8, 4.8 | 6.0, 6.1, 6.1 | 1.5, 2.0 | 19 to 32 | 0 to 1 | 2.2 |
| efbb8a3* | 7.2, 7.0, 7.0 | 13.1, 11.5, 10.9 | 3.7, 5.1 | 311 to 328 | 99 to 116 | 5.4 |
| efbb8a3's local disk* | 5.4 | 10.3 | 2.1, 3.4 | 14 | | |

An earlier farm of 40 such machines, at 1b1f0e2, has every record:

| Storm | 1b1f0e2: median; slowest | efbb8a3 | Boot less thinking, over efbb8a3's: median; 90th percentile | Aim |
|---|---|---|---|---|
| The next release | 4.9, 4.9, 4.9; 9.8, 9.1, 7.8 | 7.9, 7.6, 7.8; 18.6, 17.7, 18.7 | 0.34; 0.27 | 0.5: met |
| Beside two busy loops a core | 6.4, 6.5; 7.9, 7.9 | 9.7, 10.0; 12.4, 12.6 | The median boot is 0.65 | 0.8: met |
| Local disk | | 5.7; 15.3 | | Slowest under this: met |
| Cold | 11.1; 15.1 | 13.6; 18.7 | | |

Of the 2.9 s that a median guest there no longer waits, 1.7 were reads that left the host, which filling removed. Short reads gave 0.8 and writes and flushes 0.4, mostly from [keeping processors awake](awake.md).
The local disk does not keep them awake, which is probably why it loses. What is left is 0.9 s in 10,000 short reads and 0.5 s in writes and flushes, against 0.1 s for `pread`.

## Forty machines again, at 859cb02

These had a 10 GB image, and every record.

| Storm | Median | Slowest |
|---|---|---|
| Filled hosts | 4.9, 4.9 | 6.3, 6.1 |
| Beside two busy loops a core | 6.4, 6.5, 6.4 | 8.4, 8.0, 8.7 |

A wholly new image on empty hosts took 76, 91 and 81 s with `publish --warm`, in turn with 77, 78 and 88 s without. By the medians that is 1.03, against an aim of 1.15, and the worst pair gave 1.16.
The publisher's link carried only about 100 MB/s, which left the hosts plenty of time. A faster one has not been tried.

## The simulator beside it

`lab simulate --image gen:30GB --hosts 400 --origin-mbit 1760 --round-trip 2ms --attach 80ms` gave a median of 15.7 s, a slowest boot of 18.0 and 7.41 GB from the origins. The cold storms above had 17.6 and 18.6,
27.0 and 29.1, and 7.5. So the bytes are right, the median is 13% low and the slowest boot 36% low, since simulated hosts are all alike. It was told the origins' measured rate, which is what decides this storm and what it cannot predict.
