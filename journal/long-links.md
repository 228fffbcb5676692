# Filling a long link

## The problem

A guest that read 400 MiB in a row from 30 ms away took 13.4 s, which is 5% of a link of 2 Gb/s (N3103). Read-ahead stopped at 1 MiB.

## The design

- A stream that has read 2 MiB is a scan. It keeps four round trips of its own reading ahead, and has the index's pages fetched beyond that.
  The window is at most half of what it has read, which bounds the waste at its end. Near the origins it never exceeds the old 1 MiB.
- A window of prefetch changes once in a round trip, and on a long path grows by a quarter while there is no queue. It used to change every
  10 ms, which is three times before the first change shows.
- On a long route a lane is refilled by the batch, and not when it is half empty.

## Results

`lab storm --image gen:1GiB --train none --hosts 1 --far-site 1:30ms:500`, with a trace that reads 400 MiB, 256 KiB at a time. That is 174 MB
stored, for which the link needs 2.8 s. A second guest on the host reads 4 KiB at 70 random places. Four cores of a busy machine carried
the daemons, the guests and the delay.

| Step | The scan, s | The neighbour's mean read, ms |
|---|---|---|
| The neighbour alone | | 35 |
| 7247799c | 13.4, 13.3, 13.3 | 35, 34, 34 |
| A scan's window | 5.3 | 42 |
| One change in a round trip | 3.6, 3.6 | 43, 42 |
| Refills by the batch (4667d12b) | 3.6, 3.6 | 42, 41 |
| That, later, in turns with 7247799c | 9.5, 3.9, 3.6 | 47, 46, 42 |
| Lost: a queue of an eighth of the round trip more | 3.5, 3.6, 3.5 | 47, 46, 48 |

So the scan uses 71 to 78% of the link, its start included, and **the neighbour's reads take 7 to 12 ms longer**, where the target was none.
At 1 Gb/s the scan took 2.0, 2.1 and 2.3 s, or 61 to 70%. At 2 Gb/s it took 1.7, 1.8 and 2.0 s, or 35 to 40%, and fetched 6 to 8% in vain.
There the four cores are a limit too: the same scan with no delay took from 0.9 to 3 s.

On 32 quiet cores and 2 Gb/s, f86c6cd1 took 1.72, 1.67 and 1.63 s, or 42%. A scan of 2,000 MiB took 7.3, 6.2 and 6.0 s, or 47 to 58%, so **the target of 70% is
missed at that rate**. The guest's one read at a time is near its own limit there: with no delay, 400 MiB took 1.18, 1.12 and 1.14 s, which is 60% of the link.
7247799c took 1.48, 1.00 and 1.04 s for that.

The run of 9.5 s was not explained. Three farms at once on those cores took 7.0 to 8.5 s: waits for a processor look like a queue of 3 ms, and the windows aim for 2.
The design that lost took 4.6 to 5.6 s there. It was left out, since a neighbour's reads come before a scan.

## Near hosts beside a far site

[sites](sites.md) found near hosts 1.4 times as slow as an even farm of their own number, and blamed the cores that all 40 hosts share. To test that, a
storm was slowed 12.5 times, so that it keeps its proportions and needs few processors: `--scale 0.08 --think-scale 12.5 --private 0 --host-mbit 80`. One run each:

| Farm | Origins, Mb/s | The slowest of the first ten hosts, s |
|---|---|---|
| Ten hosts | 80 | 7.5 |
| Ten more behind 24 Mb/s | 80 | 8.7 |
| The same, with the far site's rate added to the origins' | 104 | 8.2 |
| Ten more at the same site | 80 | 8.8 |

The ratio is then 1.16, and ten far hosts cost no more than ten near ones. About half of it is the far site's use of the origins' link.
Serving near hosts first would win that back, and lengthen the far hosts' boots, which decide the whole wait. So nothing was changed.

The full storms on 32 cores vary with the processors that the machine's own host withholds. These are the slowest near boots:

| Storm | Seconds | Seconds for which the cores waited for their host |
|---|---|---|
| Even, 20 hosts; 40 hosts (f86c6cd1) | 10.4; 10.7 | 5; 8 |
| `sites` (f86c6cd1) | 16.3; on another machine 14.2 and 10.7 | 47; 96 and 8 |
| `sites` (7247799c), on that other machine | 11.0 | 28 |

Only the last run of f86c6cd1 would meet the target of 1.2, and its even farm ran on another machine. So the target is **not shown to be met**.
