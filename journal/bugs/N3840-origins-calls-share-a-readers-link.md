# N3840: the origins' calls to each other shared the slow link of N1860's script

## Who found it

A model that tabulated the margins of the timed scripts.

## How it showed

The script never failed. But in 48 runs a read took about 1.5 times as long with three origins as with one, and the limit is 1.5 times plus 300 ms.
The nearest run took 1,419 ms against a limit of 1,474. From the spread, it would fail about once in 200 runs.

## Cause

The test's. A trace showed second copies only for the first read. The script slowed all of the loopback interface to 1 Mb/s, so the members of the log called each other over
the reader's link. They took over a third of it during the first boot, and about half during the second.

## Fix

The reader has a network of its own, and only what is sent to it is slowed. The rate is 600 kb/s, which is what the first boot was left with before. The limit is unchanged.

The script now takes the mean of the twelve reads. With the median, a build that had N1860 passed 2 runs of 20.

| | Runs | Three origins over one | Verdict |
|---|---|---|---|
| This build | 36 | 1.08 to 1.31, where the limit is about 1.85 | All pass |
| With N1860 put back | 10 | 1.99 to 2.50 | All fail |

## Test

`test/system/export/slow-standalone-reader-asks-one-origin.sh`.
