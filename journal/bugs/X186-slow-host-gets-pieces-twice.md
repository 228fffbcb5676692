# X186: a host on a very slow link gets some pieces twice

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

It did not show as reported. One host with two origins read four times 256 KiB at once, behind a queue of 200 ms. Each rate was run once.

| Link | Received for 1.05 MB | Time |
|---|---|---|
| 1 Mb/s | 1.28 MB | 11 s |
| 0.3 Mb/s | 1.61 MB | 47 s |
| 0.1 Mb/s | 1.41 MB | 124 s |

Every read ended. Deeper queues, and a farm with more hosts, were not tried.

## Cause

Not traced. Hedges and reading ahead would both add bytes.

## Fix

None.
