# An origin says how full it is

## The problem

Reads were late inside the conditions of promise 4 (N209, X29, X187, N1104), and overloaded origins sent pieces twice (N863). A host guessed the origins' queues from its pings and from
what relays reported, and waited eight times that guess before a hedge. Meanwhile relaying filled its own link.

## The design

- **An origin states its queue in each pong:** the longest of its last wait for the disk, the demand that its card holds back divided by the card's rate, and the age of the next piece on that link.
- **It has the last word on a second copy.** The request says how long it has waited, and the origin refuses if that is under eight times its queue. Both use fields that 0.6.0 ignores,
  so there is no new mode, and old machines behave as before.
- **A host that is short of its link keeps out of the routes** after 100 ms, where it took 400 to stop relaying. Its guests' pieces go to a linked holder or straight to an origin.
  It does not insist, so the origins still send each piece once. A prototype that insisted took 2.2 copies in the simulator's test of a crawling host. This takes 1.00.
- **The wait on the host counts toward the hedge delay,** and the delay is halved while reads wait to leave. With 16 reads in flight, every stall is added to the 1.1 s that their bytes need.

Deleted: the reserved link and its two memories, the overrun link, second opinions, the doubled pong, the halving of an origin's own waits, and the exceptions for a suspect's wait and for starvation in a queue.

| | Before | After this | With [detours](detours.md) |
|---|---|---|---|
| Rules, each with a scenario | 185 | 182 | 191 |
| Named constants, against before | | 2 fewer | 1 fewer |

The aim was fewer rules in all, and that was missed.

## What lost

**Deleting the relays' reports** (63a7c596, undone by ff7ee5cd). Every test of the simulator passed without them, and so did N863's script. N213's script then took 2.8 to 3.9 copies.
A trace showed why. Once the card's short queue drops packets, the bytes wait in sockets, and the card looks idle. The origin said 0 while 8 MB waited on 24 links, and its pongs stood still with those links.
Hosts suspected both origins and asked again. Only relays can bring news of that state. The simulator loses no packets, so it cannot show this.

| N213's script, with five to seven farms on four cores | Copies |
|---|---|
| Before any of this | 1.20 to 1.26 |
| No reports, with the old hedge delay or the old excuse for silence | 3.65 to 3.91 |
| No reports; the origin says the wait of more than an eighth of its links | 2.57 to 2.88 |
| No reports; it counts the bytes of its stalled sockets | 2.32 |
| That, with reports for timeouts but not for hedges | 2.03, 2.07 |
| Reports, but only those over 200 ms | 1.80 to 2.01 |
| **Reports as before (chosen)** | 1.26 to 1.41 |

The origin's two ways of seeing beyond its card gained nothing beside the reports, and were not kept. The real cure would be a pacer that notices drops at its own card.
On far more crowded cores, three runs side by side gave 1.47 to 1.67 before, 1.45 to 1.65 now, and 1.03 to 1.35 for a host that is never short of its link. So a false shortage costs copies, then as now.

## Results

In the simulator, the slowest read in seconds:

| Test | Before | Without the reports |
|---|---|---|
| 5 MB/s for each guest | 1.36 | 1.22 |
| That, beside an idle host and a paused origin | 1.51 | 1.16 |
| A crawling rack | 1.57 | 1.17 |
| Origins paused in turn | 1.04 to 1.08 | 0.71 to 0.81 |

The starved farm takes 1.08 times the bytes, and took 1.09. With 16 reads in flight it takes 1.11 to 1.20, and took 1.15 to 1.19. The random storms now run at that depth too, with the same limits.

The scripts ran on four cores of a machine with a load average of 40 to 90, and not in alternation. Cells are each run's worst read in seconds.

| Script | 0.6.0 | Without the reports | As kept |
|---|---|---|---|
| N209 | 1.63, 1.62 | 1.50 | 2.00, beside two other farms |
| X29 | 2.71, 2.43 | 2.67, 1.65 | 2.72, 1.98, 1.95, 1.72 |
| X187, crawling | 2.18, 2.11 | 1.84, 1.87, 1.73 | 2.31, 1.96, 1.62 |
| X187, pauses | 1.47 | 1.47 | 2.28, likewise |
| N1104 | 1.30, 1.32 | 1.23 | 1.78, likewise |
| N863, in copies | 1.12 | 1.40, 1.15, 1.33 | 1.18 |

The origins' bytes in a cold storm are as before. `lab storm --hosts 20 --rack-size 5 --guests 2 --image gen:1GiB --scale 0.1 --host-mbit 1000 --origin-mbit 500 --tmpfs`
took 123 MB on both 0.6.0 and d4eaccfe, and with `--depth 16` 121 and 122 MB, in one run each. Every piece left once. Larger storms were not measured.

The target was ten runs of each with no read over 1.6 s. It is not met, so all five stay open.

In the traces of X29 and X187, what is left is in the first half second. The link stands idle while index pages and first pieces wait at crawling relays, for a hedge delay that starvation has lengthened.
No read has yet queued on the host, so that delay is not halved. Each later read then waits behind the first. An earlier hedge for a page that many reads wait for was not tried.

## The daemons' priority

X27: four hosts and their origin share a processor with 200 busy loops, and reads took 12 s and more. The packaged units now set `Nice=-15` and `CPUWeight=2800`, and the script takes its nice value from them.
The worst read then took 1.00 s. Beside two other farms on the same four cores it took 1.58 and 2.03 s, so X27 stays open until it has had ten runs on cores of its own.

The cost to guests was too small to see. Eighteen hosts booted two guests each on four cores, in three alternating runs:

| The daemons' nice value | Slowest boot, s | Worst read, ms |
|---|---|---|
| 0 | 5.2, 4.8, 5.1 | 234, 258, 265 |
| -15 | 5.3, 4.7, 4.9 | 334, 319, 230 |

These guests replay traces, and compute little. `CPUWeight` was not measured, since the machine has no cgroup v2. It counts only among services: guests in `machine.slice` already leave `system.slice` an equal share.
