# Warming a farm is slower than in 0.4.0

**The cause is not known, and nothing was changed.** This entry comes from reading the two builds. The slowness was not reproduced
[on one machine](bugs/X149-warming-slower-than-before.md) or in the simulator, and no explanation below has been traced.

## What was seen

`swarmboot warm r1 --farm --wait` ran on separate machines, in racks of 20, with an image of 9.9 GB stored. One guest had just booted
on every host, and the nodes were under a minute old. Both builds' farms filled at the same time on the same machines.

| Farm | bd3661c | This build |
|---|---|---|
| 400 hosts, round trips of 2-10 ms under load | 34 s | unfinished after 70 s |
| 200 hosts at three sites | 69 s | about 170 s |

Hosts 30 ms away got 2-6 MB/s each. One logged `placed bytes=345505554 took=2m34s`, and after a second order the others logged
43-100 MB at about 5.7 MB/s. A lone far host that fetched straight from the origins got 25 MiB/s.

## Suspects, the likeliest first

1. **Shares move as weights settle.** Weights are new. At each change of its share, `Placer.SetShare` ends the pass and so drops
   its queue. The placer waits until the share has stood for a second, and then walks the whole index again before it queues a piece.
   It also has the keys that it gained to fetch. `placed` logs only what the last pass lacked, so the log hides all of this.
   The 43-100 MB would be 9-20% of an equal share of 495 MB. But they may just be what was left, since an order also restarts the pass.
2. **A hold, and then the trickle.** While the origins report a storm, placement is held. After 2 minutes of that it now trickles
   at 5.24 MB/s. That is near the 5.7 MB/s seen, but below it, so some pieces would have had to come another way, as for a neighbour.
   It would also take a farm that seems busy long after its guests have booted, and nothing shows that it did.
3. **Roots ask another row first** (`sched/empty_root.go`, which is new). When all rows fetch the same pieces at once, that can add a
   round trip. One hit in four keeps the credit up. Idle work is bound by its window, so its rate falls as its route grows.

The two farms also competed for the machines until the older one finished, so these runs do not show what either takes alone.

## Not the window alone

The lane of a host's own share had 256 KiB of idle work in flight in bd3661c. It has at least that now, unless it trickles.
So the window does not explain the difference, though it limits both builds: 256 KiB in each 30 ms is 8.7 MB/s.
Its growth with distance is capped by `laneWindow`, at 1 MiB for that lane in a rack of 20 equal hosts. That growth also goes by
the nearest peer of each kind, so a host with near peers and a near origin gets none, however far its pieces come.

## What would settle it

Warm each build's farm by itself, once with new nodes and once with nodes that are some minutes old. Log each change of share
and each `sched.Yield`, and count the roots' looks. Changes of share during the order point to the first suspect, and any yield but
`ToNobody` to the second.
