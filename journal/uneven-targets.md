# The targets for uneven farms

No slow, far or failing host should hold the others back. This page has each target beside its latest runs. Two are missed.
Times are the slowest boot in seconds, in three runs on 32 cores that alternated with 0.4.0's, unless the row says otherwise.

| Target | Latest runs | Beside | Result | For a miss: the measured floor, and the designs that were built |
|---|---|---|---|---|
| `uneven`: fast hosts, 1.2 of the even farm | 7.12, 7.01, 7.04 at 18e1eb9d | 6.80, 6.91, 7.07 | 1.02 | |
| Slow hosts, 1.0 of 0.4.0 | 34.3, 34.6, 34.7 | 35.2, 35.5, 35.8 | 0.98 | |
| `sites`: near hosts, 1.2 of the even farm of 20 | 8.98, 9.67, 9.83 at 8cf4b521 | 6.80, 6.91, 7.07, on another VM | **1.40: missed** | The same 40 hosts with no second site take 9.23, 10.16 and 9.59, on another VM. Kept: [a grid for each site](sites.md) (f27ffb4), and an origin's window for each site (79aaef6). Lost: requests that never gather |
| Far hosts, 0.85 of 0.4.0 | 12.60, 12.90, 12.40 | 16.29, 16.13, 16.19 | 0.78 | |
| 420 MB between the sites | 386 each time | 586 to 595 | Met | |
| None, with an origin at each | 0.3 MB each way, in [one run on 8 cores](sites.md#why-far-hosts-take-longer-than-their-link-needs) | | Met | |
| A join or a leave moves twice the least | At most 1.81 [within a row](slots.md#dealing-the-slots). A join that splits one moves 101.2, 101.0 and 101.1% of the image | The newcomer's share is 3.1% | **33 at a split: missed** | A join with no split moves 3.0, 3.0 and 2.6%, and two rows need 100% more than one. Kept: [slots](slots.md). Lost, [below](#a-join-that-splits-a-row): never splitting (cf106e4b), and splitting by degrees (68de8b33) |
| Each failure, 1.15 of the undisturbed storm, and no read over 1 s | [Three rounds on 8 cores](late-reads.md#failures-at-the-peak) | | At most 1.13, and 536 ms | |
| `same` no slower | 9.9, 10.2, 10.3 at 8cf4b521 | 10.2, 10.5, 10.8 | 0.98 | |
| `private` no slower | 11.99, 11.75, 11.77 at d36a67fb | 13.34, 13.03, 13.36 | 0.88 | |
| `warm` no slower | 6.1, 6.2, 6.5 at 18e1eb9d | 6.4, 6.5, 6.7 | 0.96 | |
| At most 5 of the 15 known issues about late reads | [N209, N863, N1104, X27 and X32](late-reads.md#what-stays-open) | | 5 | |

X29, X30 and X31 were not counted among the 15, and are open too. The scheduler has 181 rules, where it had 182. At 8927d0be, `TestOneOrigin/falls_silent` passed 20 times of 20 on two cores.

## A join that splits a row

Real nodes of one rack held an image of 512 MiB, on 8 cores and loopback. Each step added a host and ran `warm --farm --wait`.

| Step | Growth of all caches, over the image | Time, s |
|---|---|---|
| The 64th host joins | 3.0, 3.0, 2.6% | 1.34, 1.35, 1.35 |
| The 65th joins, and the row splits | 101.2, 101.0, 101.1% | 2.05, 2.08, 2.10 |

Caches also grow by their own tables, which counts most in the first row. In a split each host fetches a 64th of the image.

`go test ./internal/swarm/grid -run '^$' -bench GrowingRack` counts the 199 joins that grow one rack to 200 hosts. The storm is `lab simulate --image gen:1GiB --scale 0.15 --hosts 200 --rack-size 200`.

| Design | Joins over twice the newcomer's share; the worst | Images moved in all | Copies held at 48 hosts; at 200 | Most links | Slowest boot; slowest read |
|---|---|---|---|---|---|
| **Split at once (kept)** | 3; 43 | 10.9 | 1; 4 | 79 | 1.17 s; 128 ms |
| Never split (cf106e4b) | 0; 1.66 | 5.5 | 1; 1 | 201 | 1.39 s; 230 ms |
| From 32 hosts on, each half has its own delegates for a growing part of the slots (68de8b33) | 129; 6.7 | 14.6 | 1.5; 6.25 | 79 | 1.16 s; 141 ms |

Never splitting meets the target at that size, but its storm is 19% slower, and its links grow with the rack. Hosts with no `--rack` in a flat network are one rack, however many they are.
Splitting by degrees misses the target more often, and has each host of a rack of 48 place half as much again of every release. A split is rare, and these costs recur, so 3285d5c0 took both out.

Placing one copy for the rack while routing by rows was not built. It would move as little as never splitting, and add a hop to a warm farm's unforeseen reads.

## The near hosts

The even farm has 20 hosts on the machine's 32 cores, and `sites` has 40. So the near hosts are level with the farm that shares the cores as they do.
A closer control is two separate farms of half the size that start together, one of them with origins of 300 Mb/s. On 8 cores its fast farm took 10.3 s, the near hosts of `sites` 7.6, and the fast farm alone 6.3.
Those are single runs, and the first paid for new memory. Two more rounds were spoilt by other work on the VM, so that control shows nothing yet.
