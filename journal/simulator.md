# Ten thousand hosts in the simulator

    swarmboot lab simulate --image gen:30GB --scale 0.02 --hosts N [--private 0]

Boots are a fiftieth of the real size, so that 10,000 hosts fit on one core: they took 10 GB, and 4 minutes without
private reads or 14 with them, on a busy machine. Processor costs are 0. These are predictions. They were not compared with the runs of
hundreds of processes on one machine, whose times are set by its processors.

| Hosts | Slowest boot, no private reads | With 3% | Origins sent | Over distinct | One copy's time at 10 Gb/s |
|---|---|---|---|---|---|
| 25 | 0.22 s | 0.24 s | 38 MB | | |
| 400 | 0.23 s | 0.34 s | 312 MB | 1.12 | 0.22 s |
| 1,000 | 0.25 s | 0.67 s | 720 MB | 1.12 | 0.51 s |
| 10,000 | 0.26 s | 5.85 s | 7,144 MB | 1.45 | 3.9 s |

**Shared reads scale.** Four hundred times the hosts take 1.18 times as long, with at most 97 links, and the origins
send 18 MB instead of 17.

**Private reads do not.** Each must leave an origin, so from about 400 hosts the origins' link sets the time. At 10,000
they also sent 1.45 times the distinct bytes, which is nearly all of the gap to the floor; pieces entered a rack 2.87
times, and the worst read took 1.9 s. The likely cause, not proven, is that reads which wait in the origins' queues are
asked for again by another path. Background fill moves private reads off the origins, but the simulator leaves it out.

**Ratios mislead in very short storms.** The distinct bytes include the whole index. Without private reads the origins
sent only 0.55 times that, presumably because the storm ends before the index is fetched.
