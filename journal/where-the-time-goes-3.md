# Where the time goes: both builds on the same machines

## The question, written before any machine was borrowed

[The last table](where-the-time-goes-2.md) had slower reads on 400 hosts than 7247799c had had, but on other machines, and one rack showed no difference. Is a host of today slower when there are several racks?
And what have the changes to the publisher's reading gained in the whole wait? One machine cannot say, since its hosts share processors with the publisher and have no round trips.
Five racks of 20 hosts, with the builds in turn on the same machines and the full 30 GB, is the smallest farm that has both.

## The table

The method is that of [the first table](where-the-time-goes.md#the-method), with 100 hosts on 50 machines. 3ff91d12 had a fresh farm first, and 7247799c another straight afterwards, on the same machines and with the same files.
Each booted the first release once, and then took two next releases 36 s apart. No machine was left out, every record came back, and no guest read a wrong byte. Times are in seconds.

| | 3ff91d12 | 7247799c | A local disk |
|---|---|---|---|
| **The whole wait** | **16.1, 21.6** | **36.4, 32.6** | |
| Half of the hosts have attached | 6.4, 8.6 | 23.3, 19.0 | |
| The boot, from the attach: half; the last | 6.0, 7.4; 9.3, 12.5 | 6.9, 6.9; 12.6, 13.6 | 8.2; 17.3 |
| A guest's wait for reads, up to the 90% | 1.91, 3.23 | 2.60, 2.71 | |
| Reads' slowest 1% from, in ms | 2.3, 4.7 | 4.9, 5.1 | 2.9 |
| The first boot after warming: half; the last | 8.0; 13.1 | 11.7; 17.2 | |
| The publish is safe after | 13.5, 26.6 | 26.2, 43.7 | |
| **Cores stolen from each origin** during the publish, of 8 | 0.9, 2.0 | **2.8, 2.9** | |
| Each origin's disk is busy; it reads, in MB/s | 95%, 94%; 1,213, 939 | 57%, 66%; 540, 566 | |
| The first publish; the GB that it sent; the warming | 172; 17; 33 | 246; 12; 112 | |
| An origin's peak memory, in MB | 463, 466 | 352, 371 | |

At the end, plain TLS streams drew only about 400 and 150 MB/s from the two origins, or under half of the 10 Gb/s that the target assumes.

- **The ratio of 0.55 flatters the new build.** The origins' VMs lost more and more time to other tenants as the hour went on, and 7247799c had the worse half. On other machines it was bootable in 8.4 to 11.1 s.
  I had planned a third turn with the new build, which would have shown that drift, and dropped it when the first two took twice their planned time.
- **The slower reads of the last table were the machines'.** With five racks, the two builds wait about as long for reads.
- **The origins' disks now decide the publish.** They are 95% busy with rereading 12 GB between them, while the publisher has finished.
- **The last boot is the machines' too.** From a local disk, with no swarm at all, the slowest guest took longer than through either build. A whole wait of 10 s cannot be shown on such machines, whose floor is their slowest boot.
- The second release followed the first while that was still being placed. Under both builds the hosts then fetched a third as much during the publish.

The run took 71 core-hours, and its trial on seven machines 2.
