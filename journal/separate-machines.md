# Separate machines: 59 hosts, and 1,003 nodes on them

400 machines could not be had: most requests for more were refused, and the largest farm had 59 one-core hosts and two 8-core origins.
The [performance page](../docs/performance.md#separate-machines) has the runs.

## The bottleneck was each host's one core

A host spent 9 to 11 CPU-s in the node, 2 in its guests, 5 in the tunnel that carried its traffic, and 4 to 5 elsewhere. Processors
differed: the same work took one host 23 s and another 37. The node's profile was as flat as [on one machine](cpu.md), with writes to the
page cache second after zstd. Four threads in place of one changed nothing that could be told from the machines' differences.

So these runs show correctness, and that the storm does not grow from 23 hosts to 59. They say little about the design's speed.

An origin spent about 11 CPU-s for each GB, as it does on one machine. At 400 hosts that would be 6 s of eight cores, close to its link's
6.7 s. It was not profiled.

Background fill starts once a host's own guests are quiet, so early hosts begin it while slow ones still boot. In the spread storm the
origins sent the whole image. It yields at every queue, but it takes CPU from a one-core neighbour, and it spoils any ratio of origin bytes
to bytes read. The origins' own count of sends a piece is the clean figure.

## The simulator's check

Its costs were fitted to the 23-host runs alone (570 Mb/s, 1.3 ms, 20 µs a message, 4.5 ms for each MB read, 21 ms for each MB sent or
received). It then predicted a slowest boot of 37.7 s at 59 hosts; 37.8 s was measured. That is a weak test, since both farms have the same
bottleneck, and the simulated hosts are all alike, so its median was 35.3 s against 28.0. It has not been checked at 400 hosts.

## A mistake in one run

The first run with half the hosts gone had its time limit set at 33.3 s, below the 37.8 s of the storm without faults, and two guests were
cut off. It was run again with the limit that the other runs had. Both are on the performance page.

## 1,003 nodes collapsed

With 17 nodes and 34 guests on each core, the farm never settled. Before the storm began, nodes knew only 917 to 996 members. From then on
about 140 were out of the roster at any time, because their control connections timed out (7 s) and were made again. Each change makes every
node rebuild its grid, and it also redialled every broken link, so the overload fed itself. Late answers then turned into insisting on the
origins: 3.8 sends a piece. No byte was wrong, but 41% of the guests had not booted after 120 s.

The cause is read from logs and code, not from a profile. Links now keep their back-off when the roster changes, which has not been measured
at this size. Still to try: applying roster changes at a bounded rate, and letting a slow host stay in the roster longer than a closed one.
