# What a full link carries in a load's first two seconds

## The problem

In [N209](bugs/N209-relaying-breaks-sizing-rule.md) and [X29](bugs/X29-late-reads-in-harsh-runs.md), hosts have links of 5 MB/s, and the first reads are late.
A guest's 16 reads need 1.1 s of such a link. A throwaway build logged every piece that arrived, to find where the rest goes.

## The account

Megabytes in the first two seconds, of the 10 that the link can carry. Pieces are the mean of all hosts with a guest, and the last row is one host's.
The crowded runs shared seven cores with three other farms.

| | N209, one crowded run | X29, one crowded run | X29, two runs on three cores |
|---|---|---|---|
| Pieces and index pages that the host itself waited for | 7.36 | 5.11 | 6.50, 7.12 |
| Relayed for other guests | 1.25 | 1.02 | 0.96, 0.99 |
| Prefetch, its own and relayed | 0.37 | 0.15 | 0.45, 0.59 |
| Second copies | 0.02 | 0.12 | 0.30, 0.23 |
| All bytes on the wire, with headers | 9.71 | 4.89 | 9.59, 9.04 |

N209's link is full, and a third of a second goes to relaying and prefetch, mostly in the first half second. Its worst read took 1.69 s.

X29 has two more losses:

- In the crowded run, pieces waited 1.5 to 2 s at the crawling origin, and several links stood nearly idle for half a second. The host's own queue of
  120 to 190 ms counted as the sound origin's, and a hedge waits eight times that.
- A host can be slow to stop relaying. In that run one relayed 3.5 MB, which is 0.7 s of its link.

## What was tried

| Rule | What it does |
|---|---|
| A | On a reserved link, the first 200 ms of an origin's queue count twice, in place of eight times |
| B | A relay with no trusted origin, and no piece for 3 s, does not say that it is at work |
| C | A guest's reservation accrues while its read waits for index pages |
| D | A host that declines relaying also asks no second source for a relayed piece |
| E | It drops relayed requests that are 200 ms old |
| F | A full link is reserved after a wait of 200 ms on the host, in place of 400 |

The worst read of each run, in seconds, on three or four cores. X29's load was cut to 5 s, and to 2.2 s in the rows with D.

| Rules | X29 | N1104 |
|---|---|---|
| None | 1.78, 2.00 | 1.38, 1.81 |
| A | 1.91, 2.01, 2.05 | |
| B | | 1.50, 1.54 |
| C | | 1.45 |
| A, C | 1.69, 2.22, 2.76 | |
| B, C | | 0.93, 1.56 |
| A, B, D | 1.77, 1.94, 2.23, 2.33 | |
| A, B, D, E | 1.87, 1.94, 2.11, 2.12 | |
| A, B, D, F | 1.90, 1.90, 1.95, 2.19 | |
| A, B, D, E, F | 1.78, 1.79, 1.89, 1.99 | |

## The result

None is in the product. A, B, D and F together cut relaying to 0.57 to 0.73 MB, and second copies to under 0.09 MB. But no row's worst read differs
from the first row's by more than the spread, and the fault tests were not run with any of them.
