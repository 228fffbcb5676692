# X187: late reads at the edge of the sizing rule (open)

## Who found it

Model testers, in [two](../testing/last-check-2.md) [reports](../testing/swarm-2.md), with no controls. A model later repeated their four cases.

## How it showed

Each run took 12 s on three cores, with all files in memory. Every guest kept 16 reads of 256 KiB in flight. No read failed or gave wrong bytes.

| Case | Late reads in each run | Worst read, s | Control |
|---|---|---|---|
| Origins paused in turn, each with 4.3 MB/s for each of 8 guests | 1, 0, 5, 1 of about 1,640 | 2.14, 1.68, 2.35, 2.06 | No pauses: 1.28. With 8 MB/s: 1.83 |
| A crawling rack and origin, and 5 MB/s for each of 8 guests | 4, 0, 12, 0 of about 1,530 | 2.33, 1.92, 2.25, 1.96 | Nothing crawls: 1.31. With 11 MB/s: 2.17, and 5 late |
| One origin 120 ms away, and 4.3 MB/s for each of 12 guests | 0, 0 of about 2,030 | 1.57, 1.63 | |
| 24 guests on one of 30 hosts, with 400 MiB and with 1 GiB | 538, 222 | 3.69, 4.00 | With only 3 hosts: 1.23, 1.24 |

So the first two are real, and the third did not show. The fourth is [X27](../../docs/known-issues.md#reads-that-take-over-2-s): the cores were over 95% busy,
and more memory did not help. A node with the tester's 128 MiB now takes only 8 disks.

## Cause

Not traced. In both real cases the guests' own bytes take about 1 s of the link, which leaves 1 s to notice the fault and ask elsewhere. More bandwidth
did not end the second, so it is probably the rest of [N405](N405-crawling-rack-and-origin.md).

## Fix

None was built. [X29](X29-late-reads-in-harsh-runs.md) lists the designs that failed on the same margin.

## Test

The two `test/known/x187-*.sh`, which show it only sometimes.
