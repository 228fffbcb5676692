# What grows with the farm, seen on one machine

`bench/scale.sh` ran 25, 400 and 1,000 node processes on 32 cores, each in its own network namespace, with boots of a
fiftieth of the real size. Each figure is from one run, with other work on the machine.

| | 25 | 400 | 1,000 |
|---|---|---|---|
| All join | 0.2 s | 2.8 s | 15.2 s |
| Idle node: share of a core, bytes sent a second | 0.17%, 500 | 0.28%, 2,263 | 0.28%, 2,406 |
| Idle origin: share of a core, memory | 0.9%, 40 MB | 4.7%, 97 MB | 11.2%, 212 MB |
| Links in a storm on a settled farm, median/most | 12/15 | 41/46 | 68/143 |
| Links in a spread-out storm, straight after all joined | | 110/248 | 190/838 |
| Median node's CPU in a same-second storm | 0.24 s | 0.58 s | 1.18 s |
| Slowest boot in it | 0.39 s | 8.97 s | 42.1 s |

An idle node stays cheap, a settled node's links grow as the square root, and an origin's cost is linear and small.

## Boot times here measure the machine

At 400 nodes every core was busy. A profile of the whole machine was flat: context switches and wake-ups led with 14%,
and no function of Swarmboot itself was in the first thirty. Spread over 30 s, the same 800 guests took 0.24 s in the median and
0.62 s at worst. At 1,000 in one second, 576 reads took over 2 s (431 with 10% of hosts killed), so those runs fail;
spread over 45 s, the worst read took 0.9 s (1.2 s with 10% killed). No run had a wrong byte.

Why a node's CPU for the same boot rises fivefold was not found. It may be cold processor caches, or that a short
storm over more links has smaller batches. Only separate machines can tell.

## A mass start makes too many links

Each partial roster gives a node other neighbours. It dials them all, and they linger for 30 s. At 1,000 nodes one had
838 links. This is the one thing that grew badly. Passing rosters on less often was not tried, since hosts with a
partial roster take themselves for roots. Dialling on first use while the roster still changes should avoid both.

## The origins seemed to send each piece several times

A storm spread over 30 s showed 3.6 times the distinct bytes read. The suspect was background fill, which starts in the
gaps between boots. At 400 hosts:

| | Origins sent | Over the 245 MB read | Sends a piece at one origin | Slowest boot |
|---|---|---|---|---|
| With fill | 1,649 MB, the whole image | 6.74 | 1.00 | 0.62 s |
| With `--background-rate=1B/s` | 282 MB | 1.15 | 1.00 | 0.73 s |

So it was fill, and it did not slow the boots. The report now gives the origins' own counts, and the bytes that they
sent and nobody read. That figure also holds pieces that both origins sent, which only a count by urgency would separate.

## The lab's own faults

Waiting for a join started a `status` command for each node every 50 ms; it now asks the socket. The join of 400 hardly
changed (3.0 s before, 2.2 to 2.8 s after). With 1,000 nodes, one second was too short to collect a finished command's
output, which failed a sound run.
