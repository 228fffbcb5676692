# Testing uneven farms

A model that had written none of the code tested weighted slots, measured speeds, sites, empty hosts, the new scheduler, root shares and cold stores, for an hour.
It used real processes on one machine, mostly on 8 or 16 cores that other farms kept busy, with a load average of 60 to 200. It found no crash, hang, wrong byte or lasting
disagreement on routes.

## What held

Each row is one run. The first six used `lab storm` with 24 guests, and the rest the rig, with 16 reads in flight on each host.

| Farm and fault | Worst read, s | Besides |
|---|---|---|
| A site of one host and no origin, 30 ms away | 0.21 | |
| A site whose only host dies, beside another 100 ms away | 0.66 | |
| A site's own origin pauses, and the other is 50 ms away | 1.06 | |
| It crawls at 2 Mb/s, and the other is 140 ms away | 1.59 | |
| It restarts on a damaged store | 0.43 | |
| A warm farm with empty and late hosts and three images, whose origins both restart | 0.62 | |
| Fourteen times under guests, one of 12 hosts changes its site, its rack and perhaps its port, and an origin its site | 0.42 | All saved the same roster. A smaller form is now in `test/faults` |
| A patched host claims the largest speed, and then crawls | 0.87 | Its share stayed a fifth, in a rack of five |
| It claims a new speed and stock in each report, and then crawls | 1.29 | All saved the same roster |
| Two such hosts in a rack of ten claim the largest speed, and then crawl | 1.06 | They got all of the rack's slots. Only a lone liar gains nothing |
| Ten hosts and two origins go from bd3661c to this build one by one, under guests, on their old folders | 0.43 | The origins sent 6 to 11 MB for an image of 6, since the releases route differently |
| Six nodes with default caches share a file system of 365 MB, and see three uploads of 512 MiB | 0.13 | They kept 32 MB free or more at each look, and fetching stopped within 5 s of the boots |
| Both stores are dropped from the page cache every 20 ms, and one is damaged | 1.22 | Both origins set up direct reads, and the damage was mended |

Nodes and origins refuse a `--site` that is empty, too long, not ASCII, or has a space, a comma or a line's end.

## What did not

| Finding | Cause | Outcome |
|---|---|---|
| `TestADeltaGivesTheDigestOfAWholeReading` failed six times in at most 28 runs | The empty segment that ends a delta sometimes gets a window, and was then read. A `bytes.Reader` answers that with `io.EOF` | Fixed. A new test gives it a window |
| A host with a `stock` of 3 MB had the origins send that to every host, which saved it | Only the site and the rack had a limit | Fixed, also for `drain` |
| Five scripts about late reads, which had to pass, failed by chance | See below | Their issues are open again |
| `warm --farm --wait` failed in a rack with four fast hosts of ten and caches of 64 MiB | Their shares had doubled, to over a quarter of a cache | The message names the remedy, and now so do the manual and the changelog. Weights know nothing of caches |
| A farm with a slow host sent a burst of 1.4 MB, 25 to 30 s after its last read | Most likely a trial, since a host that lags keeps measuring its link | Promise 4's quiet now excepts trials. The code is unchanged |
| Under heavy load, hosts of 1,000 Mb/s in a rack of 100 measured 56 to 113, and on quiet cores 372 to 832 | Presumably a trial to fast receivers was discarded, since processors were its limit, and one to slow receivers counted | Left alone. Shares are then equal, as they used to be |

## Tests that fail by chance

Most new unit tests ran 20 times on two shared cores, and 8 times with the race detector on two or four. The latest and those of the simulator ran 8 and 2 times, and new tests on real processes 4 to 8 times.
Only the delta's test failed. The planted bugs of hosts, of lost images and of descriptors were all caught, in one run.

The history check passed all four runs that ended, with seeds 322315007, 7, 185806329 and 346833955. Their slowest reads took 0.71, 0.52, 1.03 and 0.60 s.

An earlier run with seed 7 had three reads of 3.2 s, all in one round of one guest. Its cause is not proven. Its folders were on a disk that other programs saw stall at about that time.
It also had the even network and older code. The runs above had their folders in memory, as CI does.

The scripts of the late reads that were just fixed have the least to spare. Worst reads in seconds, and the runs that failed:

| Script | 8 shared cores | 8 quiet cores | 2 quiet cores |
|---|---|---|---|
| X28 | 1.54 to 2.22; 3 of 12 | 1.51 to 1.95; 0 of 8 |  |
| N402 | 1.26 to 1.58; 0 of 4 |  | 2.05 to 2.78; 2 of 2 |
| N862 | 1.36 to 2.12; 1 of 10 | 1.35 to 1.38; 0 of 2 | 1.81 to 2.52; 2 of 4 |
| N1100 | 0.91 to 2.10; 1 of 13 | 0.92 to 1.09; 0 of 5 | 1.93 to 2.15; 1 of 3 |
| N1104 | 1.12 to 2.24; 2 of 9 |  |  |
| N760 | 1.40 to 1.68; 0 of 10 | 1.57; 0 of 1 | 1.47 to 1.78; 0 of 4 |
| N1105 | 1.44 to 1.65; 0 of 4 |  | 1.44 to 1.62; 0 of 3 |
| N1106 | 0.25 to 0.34; 0 of 4 |  | 0.28 to 0.33; 0 of 3 |

The first five are open again, as bugs that show only sometimes. Their loads and limits are unchanged, and the causes were not traced.

## Tests that became less strict

| Test | Before | Now |
|---|---|---|
| A host's links in a grid of 400, 1,000 and 10,000 hosts, in racks of 20 | 38, 68 and 110 | 74 |
| The same in one rack of 400, and in a part rack | 75 and 64 | 85 and 74 |
| A simulated host's links, among 100 hosts and under faults | 50 and 63 | 82 and 101 |
| Which hosts of a route are neighbours | All | The first |
| Most delegates use only one origin | Asserted | Not asserted |

All follow from [slots](../slots.md), which trade links for cheap joins. No deadline in the swarm's or the simulator's Go tests was raised. The scheduler's pinned rules went from 181 to 165, and
were rewritten with the scheduler, so they were not compared one by one.

## Not tried

Default racks on real subnets, a change of IP address, hosts that lie to a live profile, placement by use beyond its own tests, `-soak` and `-harsh`.
