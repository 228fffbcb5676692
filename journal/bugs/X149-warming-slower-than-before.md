# X149: warming a large farm took twice as long as in 0.4.0

## Who found it

It was already known, from [farms of 200 and 400 hosts](../slow-filling.md).

## State

It does not show on one machine. Sixteen new hosts in two racks warmed 100 MB over loopback, on three shared cores:

| Build | Seconds |
|---|---|
| bd3661c | 1.23, 0.96, 1.01 |
| 0.6.0 | 1.05, 1.12, 1.11 |

Larger farms with delays were then tried, once each. As on the real ones, the nodes were new and a guest had just read on every host:

| Farm | bd3661c, s | 0.6.0, s |
|---|---|---|
| 24 hosts in 4 racks, 200 MB, all round trips 30 ms | 6.7 | 7.6 |
| The same, but only the origins are 30 ms away | 6.6 | 4.7 |
| 24 hosts in 6 racks, 150 MB, all round trips 80 ms | 18.1 | 12.8 |
| 18 hosts in 3 racks, 300 MB, one rack 60 ms away | 9.6 | 9.3 |
| 40 hosts in racks of 20, 500 MB, links of 24 and 96 Mb/s | 13.0 | 13.3 |

The origins sent about one copy in each. So neither distance, nor racks of 20, nor uneven links bring it out. The three cores were 60 to 97% busy, which
may hide a small difference. Whether it remains on hundreds of machines is not known, and nothing was changed.

## Test

None.
