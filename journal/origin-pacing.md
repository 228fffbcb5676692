# Does pacing an origin's card pay?

## The problem

`link/uplink.go` and its kin are 480 lines that have had eight bugs, and had never run with hundreds of hosts. With [the new window](reservation.md), hosts keep queues short by themselves.
The guess was that pacing could go, and ae88e26 took it out. **The guess was wrong.**

## 240 hosts

`lab storm --hosts 240 --image gen:2GiB --scale 0.03 --private 0.15 --depth 4 --host-mbit 1000 --origin-mbit 400 --tmpfs`, with nodes of 128 MiB, on a quiet machine of 32 cores.
The origins are overloaded on purpose. The builds took turns, four times each.

| | Paced (7ce7a2e) | Left to TCP (ae88e26) |
|---|---|---|
| Slowest boot, s | 15.4, 14.2, 14.2, 13.9 | 14.1, 14.3, 14.3, 14.1 |
| 99th percentile of reads, s | 1.8, 1.9, 1.9, 2.0 | 3.0, 3.0, 3.1, 3.1 |
| Worst read, s | 3.4, 3.7, 3.4, 4.8 | 5.9, 7.3, 6.1, 8.4 |
| Reads over 2 s | 798; 149; 386; 1,600 | 3,824; 3,868; 4,109; 3,820 |
| The origins' CPU-seconds | 15.6 to 15.8 | 11.4 to 11.9 |
| Copies of a piece | 1.00 | 1.00 |

Pacing shortens no boot, and costs the origins a third more processor time. But it halves the worst read. Without it, eight guests at the promised 4.3 MB/s also had a late read in three runs of eight.
So it stays, since taking it out would weaken promise 4.

## What changed

- A link's bytes count toward the card's queue for only 100 ms after it was last let through. That covers a slow queue of any kind ([N1100](bugs/N1100-slow-queue-holds-origin-back.md)).
  It leaves very slow cards to TCP, which used to cost second copies and no longer does. With 32 ms, connections on a full card still stalled for up to 300 ms.
- The VLANs of one card are paced as one.
- Within a site, links use CUBIC. All resend after 50 ms and not 200, where the kernel has that option.

With no pacing, one run each:

| Script | BBR | CUBIC | CUBIC and 50 ms |
|---|---|---|---|
| X28, worst read in s | 1.93 | 1.55 | 1.55 |
| N209 | 2.12 | 1.90 | 1.86 |
| N861 | 1.85 | 2.00 | 1.69 |
| N760 and N862, 120 ms away | 1.43, 1.61 | 1.57, 1.70 | 1.55, 1.72 |
| N213, copies | 1.12 | 1.01 | 1.04 |

## Weighed, and not built

A limit on unacknowledged bytes, or holding lucky links back by the others' mean wait, would see any bottleneck. But neither can tell a shared bottleneck from a far site's own link, so near hosts would wait for far ones.
