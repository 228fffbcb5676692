# Sites

## The problem

Roots and origins were chosen by hash across the whole farm. So half of a near host's pieces crossed to a second site and back, and switching that site on
took the near hosts from 4.8 s to 13.3, even if it booted nothing.

## The design

Each site has its own grid, and its roots ask its own origins first. Both ends of a link name their site in the greeting. That is where a host learns an origin's site,
so hosts need no list of those. An origin remembers a piece's holder for each site. With one holder for all, a far root would be referred to a near host, and would
spend a second long round trip on insisting. Hosts of other sites are asked only in the last resort, when no origin can be reached.

The site fits into a field that the greeting left empty. A new version of the protocol would have cut old hosts off from upgraded origins.

Far roots could ask the near site's roots in place of the origins, which would then send each piece once and not once for each site. This was not built. Near hosts lose little
to the second copy, and it would spread the long link's traffic over many connections, each too seldom used to keep a window open.

A host without a rack takes its subnet. Where racks are routed, that is right, and in a flat network it gives one rack, which is split by hash as unlabelled hosts were.

## Results

On 32 cores, in turns: 40 hosts at 1 Gb/s with 80 recorded boots, and origins that share 1 Gb/s. The far half is behind 300 Mb/s, with no delay. Times are the slowest boot in seconds.

| | 0.4.0 | Commit f27ffb4 |
|---|---|---|
| One site | 18.94 (on new memory), 9.84, 9.67 | 10.09, 9.80, 9.65 |
| Near hosts | 16.28, 15.22, 15.75 | 9.53, 9.38, 9.03 |
| Far hosts | 16.44, 15.90, 15.88 | 14.57, 13.77, 13.75 |
| MB between the sites | 594, 590, 589 | 387 each time |

The far hosts' target was 0.85 of their old time, and this is 0.87 to 0.89. Their link needs 10.3 s. Two more designs were then tried, with 10 hosts on 8 cores:

| | Far hosts | Near hosts |
|---|---|---|
| As above | 12.29, 12.13 | 8.47, 8.30 |
| Requests to an origin never [gather](gathering.md) | 12.42, 12.12 | 8.49, 8.02 |
| **An origin has a prefetch window for each site (chosen)** | **11.77, 11.68** | 8.34, 8.56 |

The window was later [measured with 40 hosts](#at-full-size).

## Why far hosts take longer than their link needs

`lab storm --image gen:2GiB --hosts 24 --rack-size 6 --guests 1 --scale 0.15 --host-mbit 300 --origin-mbit 600`, with 12 hosts at a far site. One run each on 8 cores.
The site takes in 120 MB, for which 150 Mb/s needs 6.4 s.

| Round trip, link | Slowest far boot, s | Slowest near boot |
|---|---|---|
| 50 ms, 150 Mb/s | 10.24 | 3.57 |
| 50 ms, 1,500 Mb/s | 7.26 | 3.02 |
| With a prefetch window for each site at the origin (commit 79aaef6): | | |
| 50 ms, 150 Mb/s | 9.73 | 2.78 |
| 1 ms, 150 Mb/s | 6.94 | 3.25 |
| 50 ms, 1,500 Mb/s | 7.27 | 2.89 |
| The same with `--private 0` | 6.05 | 2.77 |
| 50 ms, 150 Mb/s, and an origin there; 0.3 MB cross each way | 4.47 | 4.36 |

**The cause is round trips, taken one after another.** Without the delay, the boot is within 8% of the link's time. With the delay, ten times the link still leaves 4.4 s more
than the near hosts take, which is about 90 round trips. A guest has one read in flight, and each read that neither the plan nor read-ahead foresaw must go to an origin.
The simulator, which has no TCP, shows the same: 8.07 s, and 6.14 with a hundred times the link. Reads of up to 1.3 s on the narrow link suggest that lost packets explain the rest.

The first guess was the origin's one window for prefetch, which far hosts hold for a whole round trip while near hosts' delays set its size. A window for each site gained
0 to 5% above, and 3% at most in five simulated farms, so it is not the cause. It was taken out, and came back for its gain where the link is the limit.

No route can save those round trips. The pieces must be at the site beforehand, on an origin or placed in its racks.

## At full size

On 32 cores and 40 hosts, 8cf4b521 took turns with bd3661c. The far hosts' slowest boots were 12.60, 12.90 and 12.40 s, against 16.29, 16.13 and 16.19. That is 0.78, so the target of 0.85 is met.
The near hosts took 8.98, 9.67 and 9.83 s, against 15.84, 15.96 and 16.05. Each run moved 386 MB between the sites, against 586 to 595.

The near hosts take 1.40 times as long as 20 even hosts, which took 6.80, 6.91 and 7.07 s, so **their target of 1.2 is missed**. Their floor is the machine, whose cores all 40 hosts share:
the same 40 hosts with no second site took 9.23, 10.16 and 9.59 s. Those two sets were on other VMs.
