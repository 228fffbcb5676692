# The simulator against a real farm, and ten thousand hosts

## The fit

The simulator gives each host one processor queue, with four costs. Their proportions come from a node's profile in a storm of 10 hosts on one machine.
One factor then scales all four, until the median boot matches. A host with a machine to itself and a host that shares 8 cores with nine others need different factors.

    swarmboot lab simulate --image gen:30GB --hosts N --host-mbit 10000 --origin-mbit 10000 --round-trip 1600us --attach 80ms COSTS

| Hosts a machine | COSTS |
|---|---|
| One | `--cpu-message 2600ns --cpu-sent 260us --cpu-received 780us --cpu-read 1070us` |
| Ten | `--cpu-message 13us --cpu-sent 1350us --cpu-received 4ms --cpu-read 5600us` |

The real storms were cold, with `--memory 256MiB`, on [separate machines](separate-machines.md) with uncapped links: one run each, of a trial build close to b8ce68d,
which the simulator ran. Each cell has the measured figure and then the simulated one.

| Hosts | Use | Slowest boot, s | Median, s | From origins, GB | Worst read, s |
|---|---|---|---|---|---|
| 40, one a machine | Fit | 7.25, 7.15 | 6.38, 6.36 | 2.4, 2.0 | 0.10, 0.01 |
| 100, ten a machine | Fit | 19.8, 16.9 | 15.5, 15.6 | 4.1, 3.6 | 1.14, 0.09 |
| 200, ten a machine | Fit | 19.2, 16.9 | 16.5, 15.6 | 6.7, 5.7 | 0.82, 0.09 |
| **400, ten a machine** | **Check** | **20.5, 17.2** | **15.8, 15.6** | 10.3, 8.4 | 1.35, 0.09 |

**It predicts that 400-host storm within 25%:** the slowest boot is 16% low, the median 1% and the origins' bytes 19%. That proves less than it seems.

- The storm is bound by processors, so 400 hosts take about as long as the 100 and 200 that gave the fit. The check's result was known during the fit, but not used.
- Costs fitted only to the 10 hosts on one machine were 30% lower. They left out the tunnels between machines.
- All simulated hosts are alike, while the slowest real machine took 1.3 times the median one. Other builds' cold storms on that farm had slowest boots of 20 to 28 s,
  and up to 40 s with one slow machine. The prediction is more than 25% below those over 23 s.
- Worst reads are not predicted at all. The real ones came from queues and losses between machines ([scheduler.md](scheduler.md)).

## Ten thousand hosts

    swarmboot lab simulate --image gen:30GB --scale 0.02 --hosts N --round-trip 1600us --attach 80ms COSTS [--private 0]

This is 3398d05, with the costs of one host a machine, hosts at 1 Gb/s and origins that share 10 Gb/s. Boots are a fiftieth of the real size, so that 10,000 hosts
fit: they took 11 GB and 6 minutes on one core. The image is not scaled. These are predictions.

| Hosts | Slowest boot, no private reads | With 3%: slowest, median | Worst read | Origins sent | Over distinct | One copy's time at 10 Gb/s |
|---|---|---|---|---|---|---|
| 400 | 0.36 s | 0.49, 0.38 s | 0.06 s | 312 MB | 1.12 | 0.22 s |
| 1,000 | 0.38 s | 0.82, 0.64 s | 0.29 s | 720 MB | 1.12 | 0.51 s |
| 10,000 | 0.40 s | 4.69, 3.50 s | 2.17 s | 5,629 MB | 1.15 | 3.9 s |

**Shared reads scale.** Twenty-five times the hosts take 1.11 times as long, with at most 96 links, and the origins send 18 MB instead of 17.

**Private reads do not.** Each must leave an origin, so from about 400 hosts the origins' link sets the time. At full size 20,000 guests would read nearly
the whole image between them: 12 GB stored, or at least 9.6 s of that link. Placement moves private reads off the origins, but the simulator leaves it out.

**The worst read passes 2 s at 10,000 hosts.** Each guest then has 62 kB/s of the origins' link, a thirtieth of what [promise 4](../docs/promises.md) asks for.
A farm of that size must have the release in its racks before the storm.

The first scheduler, with no processor costs, took 5.85 s here and had the origins send 1.45 times the distinct bytes. The guess was that reads in the origins' queues
were asked for again. Deadlines now allow for that queue, and the ratio is 1.15. At b8ce68d it was 1.05, with the same boot times; the largest upload also rose from 1.7 to 6.2 times the mean, and
the most links from 96 to 128. Busy hosts' refusals of idle work and the change to the deadline came between the two, and which is to blame was not tested.

**Ratios mislead in very short storms.** The distinct bytes include the whole index. Without private reads the origins
sent only 0.55 times that, presumably because the storm ends before the index is fetched.

## The time without read-ahead

A study of the data path found that simulated guests got almost no read-ahead. Read-ahead looks only at the index's leaves that are in memory. A real read loads its leaf, but a
simulated one found its pieces in a table. That did no harm while compiling a plan loaded every leaf. The first guess was that de60659, which stopped a walk from keeping leaves, had ended this.
Building the old commits showed that it was 0d5ad07, three minutes earlier:

| `--image gen:4GB --hosts 10 --scale 0.2 --round-trip 2ms` | Slowest boot, s | Median | Origins sent, MB |
|---|---|---|---|
| Before 0d5ad07 | 1.57 | 1.41 | 176 |
| 0d5ad07, and de60659 | 1.82 | 1.59 | 162 |
| de60659, with each read looked up | 1.57 | 1.41 | 176 |

So the one line restores the old figures exactly. `TestASequentialReaderIsReadAheadOf` now guards it. By the dates of their lines, the figures in [routing](routing.md), [cpu](cpu.md),
[scheduler](scheduler.md), [gathering](gathering.md), [steering](steering.md), [separate-machines](separate-machines.md), [a-machine-each](a-machine-each.md) and above are older than the fault, and were not run again.
The tests of `lab/sim`, which the entries on late reads cite, script their own reads and never used the index. [Starvation](starvation.md)'s trial of 60 rules does not name its command, and was not repeated.

One decision rested on `lab simulate` in that time: taking the [inlets](inlets.md) out. Here is its storm again, on de07e2f and its parent with the line added:

| Inlets | Median, s: then; mended | Slowest: then; mended | Largest upload over the mean, mended |
|---|---|---|---|
| None | 8.6; 8.06 | 10.7; 9.14 | 1.08 |
| 80 | 8.8; 8.21 | 10.8; 9.29 | 1.30 |
| 40 | 9.1; 8.49 | 11.4; 9.60 | 1.62 |

**The decision stands.** Every slowest boot was 16 to 19% too high, but forty inlets still cost 5%, where they seemed to cost 6.
