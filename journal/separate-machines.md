# Storms on separate machines

The main job has been run on a real network at full size: 400 hosts, 800 guests and a 30 GB image. No byte was wrong in any run.
A release that is already in the racks boots in 0.6 to 0.7 of de13a33's time, and needs no origin. A cold storm gained much less than was hoped,
and an overloaded farm is slower than de13a33's.

## The farm

Forty 8-core VMs (AMD EPYC, 32 GB) ran ten hosts each, and each build had two 8-core origins of its own. Links were not capped, and ran through
tunnels that use the same cores; an idle round trip took 1.6 ms. A rack was 20 hosts, so half of its traffic stayed inside a machine. Guests were
[`lab host`](../internal/lab/README.md#a-storm-on-separate-machines) with `--image gen:30GB --guests 2 --private 0.03`, and daemons had default flags unless
a row says otherwise. Before a cold storm the hosts' folders were deleted, and the origins went back to a store that had seen three boots.

**Compare only runs that were made one after the other.** Within a run, the same work cost one machine up to 1.8 times the processor time of another,
and the slowest boot was on a slow machine. The whole farm also slowed down in the hour that the runs took: the guests' own work went from
1.7 to 2.9 CPU-s a host. One machine became two to three times slower than the rest, and was replaced. The code changed in that hour too, so each table's
pairs are of different builds, in the order in which they ran, and no build has three runs. Times are in seconds.

| Target | Aim | Measured | Verdict |
|---|---|---|---|
| 400 hosts, cold: slowest boot over de13a33's | 0.6 | 1.18, 0.94, 1.09, 0.80 | Missed |
| The next release on warm hosts | 0.4 | 0.62, 0.60, 0.68 | Missed |
| Its bytes from the origins, over the new bytes | 1.2 | 1.00, 1.06, 1.05 | Met |
| One host a machine, warm: median boot over a local disk's | 1.15 | 1.13, 1.17, 1.15 | At the limit |
| Worst read with a tenth of the hosts and an origin killed | 0.7 s | 0.93, 0.94, 1.23 | Missed |
| An origin's CPU-s a GB, over de13a33's | 0.3 | 0.69, 0.63, 0.55, 0.64 | Missed |

## A cold storm of 400 hosts

| Build | Slowest | Median | Worst read | Node CPU-s | Node MB | Origins sent, GB | Their CPU-s a GB | Links: median, most | Machines busy |
|---|---|---|---|---|---|---|---|---|---|
| Local disk | 5.5 | 4.8 | 0.05 | | | | | | 55% |
| 75dbfc7 | 24.9 | 19.2 | 1.53 | 8.7 | 991 | 10.6 | 4.4 | 49, 72 | 79% |
| de13a33 | 21.0 | 17.9 | 0.79 | 7.0 | 240 | 10.2 | 6.4 | 240, 303 | 67% |
| 75dbfc7 | 24.2 | 16.9 | 1.29 | 8.1 | 995 | 11.1 | 3.9 | 61, 72 | 77% |
| de13a33 | 25.6 | 21.9 | 1.15 | 6.4 | 240 | 11.2 | 6.2 | 268, 337 | 57% |
| Local disk | 6.6 | 5.1 | 0.05 | | | | | | 60% |
| 3398d05 | 28.1 | 18.0 | 1.41 | 7.9 | 980 | 12.7 | 4.3 | 72, 72 | 77% |
| de13a33 | 25.8 | 20.9 | 1.16 | 7.6 | 239 | 10.4 | 7.8 | 226, 303 | 70% |
| 65e8cb2 | 29.2 | 22.0 | 1.04 | 9.9 | 814 | 11.4 | 6.2 | 72, 72 | 80% |
| de13a33 | 36.4 | 26.8 | 1.36 | 9.7 | 239 | 11.1 | 9.7 | 249, 313 | 72% |
| Local disk | 8.0 | 5.8 | 0.05 | | | | | | 67% |

A node's CPU time is the median over 22 to 26 s, so it includes some placement. The origins' figures run to the slowest boot.
After that same time, finished guests read their writes back, which will have delayed any boot that was still running. By the median,
the new builds took 1.07, 0.77, 0.86 and 0.82 of de13a33's time.

### The floor is the machines' processors

A machine that could do no more was about 84% busy. The origins were a quarter busy, and sent 1,300 MB/s when they were asked to. The size of the farm
did not matter: one build with `--memory 256MiB` took 19.8 s on 100 hosts, 19.2 on 200 and 20.5 on 400, and 7.3 s on 40 hosts with a machine each.

In the first pair, 0.6 of de13a33's time is 12.6 s. Eight cores at 84% give ten hosts 8.5 CPU-s each in that time, which is 6.5 of a median machine's
seconds on a machine that is 1.3 times slower. The guests, the tunnel and the kernel's own threads take 3.6. That leaves 2.9 for the node,
which needed 5.2 at best. A node with almost nothing to fetch, in the next release's storm, already takes 2.4.

### What was tried

The first run was slower than de13a33's. These VMs hand free pages back to their host, so a page's
first touch costs about 2 CPU-s a GB. The node was meant to notice that, and to decode into a small window. It did for 5 s. Then two guests that run the
same steps in different orders looked like thrashing, and it bought 700 MB that nobody read again. That was 31% of its time.

These are single runs of trial builds, made before the farm slowed down.

| Design | Slowest | Median | Outcome |
|---|---|---|---|
| 75dbfc7, two runs | 24.9, 24.2 | 19.2, 16.9 | |
| `--memory 256MiB` | 20.8 | 15.7 | Showed that memory was the cause |
| That, with no placement | 20.6 | 15.8 | No change |
| Buy memory only from a piece's fifth decoding | 21.4 | 15.7 | Kept (34f9cec) |
| That, and no growth while guests are idle | 20.5 | 15.4 | Growth now needs a spare core (34f9cec) |
| That, with direct writes to the cache: some, all, none | 30.2, 40.3, 39.9 | 15.5, 15.7, 15.7 | No change; 320 to 430 MB a host were read back |
| New pieces wait in memory while guests read; then written directly | 42.5; 39.7 | 15.9; 15.5 | Kept (085ebdc, c4dc3bb). One read took 2.2 s |
| That, and the hot set is not decoded as it arrives | 19.8 | 14.9 | Kept (c4dc3bb) |
| Instead, less read-ahead | 20.5 | 14.7 | No better |
| What was kept, and busy hosts refuse placement's requests | 21.5 | 14.6 | Kept (9f708ce) |

The boots of 30 s and more were on the machine that was then replaced, and they led to the last row. When the others had booted, they pulled their shares from its hosts, which then sent 37 MB/s each
instead of 8 while their own guests waited. [scheduler.md](scheduler.md) has the trials of windows and deadlines.

## A release that is in the racks

The next release was published to the hosts of the cold storm, and booted 12 s after its publish ended. The new builds had first finished placing the
release before, which took `warm --farm --wait` 16, 23 and 26 s more. The first pair booted the same guests as its cold storm, and the others new ones.

| Build | Slowest | Median | Worst read | Node CPU-s | Origins sent from the publish on | Publish: time; CPU-s in it and in the origins |
|---|---|---|---|---|---|---|
| 75dbfc7 | 8.8 | 6.8 | 0.44 | 2.4 | 636 MB | 15.2; 47 and 34 |
| de13a33 | 14.2 | 10.6 | 0.25 | 5.3 | 3,079 MB | 27.9; 61 and 117 |
| 3398d05 | 12.9 | 9.0 | 0.21 | 3.6 | 675 MB | 15.7; 53 and 45 |
| de13a33 | 21.6 | 13.5 | 0.26 | 5.7 | 2,084 MB | 35.5; 85 and 161 |
| 65e8cb2 | 17.2 | 10.8 | 0.22 | 4.4 | 669 MB | 15.2; 45 and 57 |
| de13a33 | 25.3 | 16.8 | 0.19 | 7.3 | 2,109 MB | 41.7; 119 and 171 |

The release had 635 MB of new pieces, or 600 MB with de13a33's slower compression. The new builds' storms took nothing from the origins. Publishing the first
release took 54 s, with 320 and 186 CPU-s, at b4fd585; de13a33 took 180 s, with 456 and 281. The two builds published from different machines.

The floor is the local disk, whose slowest boots were 0.39, 0.31 and 0.32 of de13a33's. The aim leaves the swarm almost no processor time. Two designs were measured,
[roots only and every rack](placement.md), and took 10.2 and 9.4 s.

On empty hosts, `warm --farm --wait` took 40 s at 65e8cb2, and the storm after it 22.7 s, with a median of 13.9 and a worst read of 0.19. That was on the slowed farm.
Earlier, 75dbfc7 with `--memory 1GiB` took 27.5 s to place, and then 11.5 and 8.5 s.

## One host a machine

This is closer to a real farm: 40 hosts, whose machines were at most a quarter busy. Each cell has the slowest and the median boot.

| Build | Local disk | The next release, warm | Cold | Cold, de13a33 |
|---|---|---|---|---|
| 75dbfc7 | 4.7, 4.3 | 5.6, 4.9 | 7.6, 6.7 | |
| 3398d05 | 5.7, 4.8 | 7.2, 5.6 | 11.5, 9.5 | 10.2, 7.7 |
| 65e8cb2 | | | 9.7, 8.0 | 10.0, 8.2 |
| 65e8cb2 | 5.8, 5.0 | 7.3, 5.8 | 12.3, 9.9 | |

A cold boot is hardly faster than de13a33's, and takes 9.2 CPU-s against 7.9. The node stays in its small window although six cores are idle,
and decodes 2.2 GB for the 1.4 GB that are read. Growing during a boot when cores are idle was not measured.

Two of the cold runs were slower than that, and had reads of over 300 ms. The first looked like a new fault, but b8ce68d did the same once, with 136 retransmissions
a host instead of 8, and 65e8cb2 ran both ways. Each slow run came soon after a larger storm, but so did a fast one. The cause is unknown.

## Faults in a cold storm of 400

The figures are for the guests of the hosts that were left alone. Kills came at 3 s, and the hosts, but not the origin, were restarted at 13 s.
The farm slowed down between these runs, so their boot times cannot be compared.

| Fault | Build | Slowest | Median | Worst read |
|---|---|---|---|---|
| 40 hosts and an origin killed | de13a33 | 24.8 | 19.7 | 1.92 |
| The same | 3398d05 | 30.8 | 21.3 | 0.93 |
| The same | 65e8cb2 | 40.3 | 25.4 | 0.94 |
| The same | 7fbf41e | 36.9 | 23.2 | 1.23 |
| 40 hosts paused for 20 s | 65e8cb2 | 33.1 | 21.9 | 0.91 |
| Four machines, with 40 hosts, lose power at 15 s and return at 19 | 65e8cb2 | 38.8 | 23.2 | 0.98 |

Healthy cold storms had worst reads of 1.0 to 1.5 s, so the kills are not what breaks the aim. The long reads come in the first six seconds, when the hot set
fills the tunnels: a host then retransmits some 700 segments, against 10 in a storm whose release is in the racks. [scheduler.md](scheduler.md#the-worst-read-at-400-real-hosts) has
the designs that were tried, and the floor.

The power loss dropped what had not been synced. All 80 guests on those machines then found every flushed write, and finished. A first try found a fault in the lab
instead: its guests could not return, since `attach` had begun to refuse a written disk without `--resume`. No test had covered that path; 4f6290c fixes it and adds one.

## A thousand nodes

| Farm | Build | Slowest | Median | Worst read | Reads over 2 s | From origins, GB | Links: median, most |
|---|---|---|---|---|---|---|---|
| 1,000 hosts with a full boot each, on 40 machines | b8ce68d | 54.3 | 27.4 | 2.1 | 1 | 11.0 | 71, 102 |
| | de13a33 | 38.2 | 25.7 | 1.0 | 0 | 11.5 | 70, 670 |
| | 3398d05 | 60.4 | 29.0 | 1.8 | 0 | 11.6 | 77, 102 |
| 1,003 nodes on 56 cores; 2,006 boots of 1/50 size; 128 MiB caches | b8ce68d | 41.6 | 29.0 | 13.8 | 4,533 | 2.5 | 97, 153 |
| | de13a33 | 21.8 | 16.2 | 5.4 | 307 | 0.9 | 72, 405 |
| | 3398d05 | 60.5 | 29.5 | 15.6 | 4,722 | 2.9 | 101, 154 |
| | 3398d05, no placement | 43.4 | 32.2 | 17.5 | 5,354 | 2.8 | 98, 154 |
| | 65e8cb2 | 58.7 | 39.2 | 22.9 | 5,931 | 3.1 | 99, 154 |
| | 65e8cb2, `--memory 128MiB` | 65.3 | 38.4 | 21.1 | 5,838 | 3.1 | 97, 154 |
| | de13a33 | 37.7 | 28.7 | 6.4 | 1,468 | 0.9 | 86, 454 |

The [collapse](#1003-nodes-collapsed) did not come back: all 1,003 nodes joined within seconds, and every guest booted. But de13a33 did not collapse here either, and seven 8-core
machines are not 59 with one core.

**Under this overload these builds are worse than de13a33.** Two guesses seemed wrong. One was that hosts with waiting guests count as quiet
and start placing, which led to 5086f1c; but the origins sent as much with placement off. The other was first touches of memory, which took a fifth of a machine; but a small
budget changed nothing. What is left is three times the bytes from the origins, a quarter more from peers, and a third more links. That suggests that overdue reads are asked for again
and add to the load. Later [counts on one machine](overload.md#every-host-short-of-processors) showed otherwise: both guesses named a real cause, and removing one alone was not enough.

## Three rounds of one build

4807d64 then ran in turn with de13a33, on 40 new machines that were about half as fast. One machine that a test of the processors had shown to be twice as slow again was replaced
before the first storm. The cold storms outlasted the 34 to 36 s after which finished guests read their writes back, which delayed the slowest boots of both builds.
In de13a33's third cold run, a seventh of one origin's processor time was stolen.

| Storm | 4807d64: slowest; median | de13a33 | Ratio of the middle slowest boots | Aim |
|---|---|---|---|---|
| 400 hosts, cold | 52.3, 42.2, 44.3; 29.2, 28.5, 28.3 | 44.9, 50.5, 72.8; 33.4, 42.5, 53.3 | 0.88 | 0.6 |
| Their next release | 19.6, 18.0, 17.7; 12.0, 13.0, 13.3 | 34.4, 30.7, 29.5; 22.0, 22.3, 22.7 | 0.59 | 0.4 |
| One host a machine, cold | 13.5, 13.7, 14.8; 9.6, 9.8, 10.0 | 16.0, 14.6, 18.3; 9.5, 10.9, 10.1 | 0.85 | |
| One host a machine, warm; the local disk's median was 5.5 | 9.7, 9.7, 10.4; 6.4, 7.0, 6.5 | | 1.18 times local, by the median | 1.15 |

Growing the decoded set on spare processors (4d13cc8) shows in the third row as 1 GB of memory and 11.4 CPU-s against de13a33's 10.1, for a median that is 3% better, as it was without.
So it has not been shown to pay. The first release took 183 and 100 s to publish on two sets of machines, with 969 and 954 CPU-s, against 145 s and 1,324 CPU-s for de13a33. Why the first was so slow is not known.
With kills, 4807d64's worst read was 1.55 s in two runs. [overload.md](overload.md#the-cause-on-separate-machines) has the later runs.

## The first farm: 59 hosts with one core each

400 machines could not be had: most requests for more were refused, and the largest farm had 59 one-core hosts and two 8-core origins.
That was commit ce568ec.

### The bottleneck was each host's one core

A host spent 9 to 11 CPU-s in the node, 2 in its guests, 5 in the tunnel that carried its traffic, and 4 to 5 elsewhere. Processors
differed: the same work took one host 23 s and another 37. The node's profile was as flat as [on one machine](cpu.md), with writes to the
page cache second after zstd. Four threads in place of one changed nothing that could be told from the machines' differences.

So these runs show correctness, and that the storm does not grow from 23 hosts to 59. They say little about the design's speed.

An origin spent about 11 CPU-s for each GB, as it does on one machine. At 400 hosts that would be 6 s of eight cores, close to its link's
6.7 s. It was not profiled.

Background fill starts once a host's own guests are quiet, so early hosts begin it while slow ones still boot. In the spread storm the
origins sent the whole image. It yields at every queue, but it takes CPU from a one-core neighbour, and it spoils any ratio of origin bytes
to bytes read. The origins' own count of sends a piece is the clean figure.

### The simulator's check

Its costs were fitted to the 23-host runs alone (570 Mb/s, 1.3 ms, 20 µs a message, 4.5 ms for each MB read, 21 ms for each MB sent or
received). It then predicted a slowest boot of 37.7 s at 59 hosts; 37.8 s was measured. That is a weak test, since both farms have the same
bottleneck, and the simulated hosts are all alike, so its median was 35.3 s against 28.0. It has not been checked at 400 hosts.

### A mistake in one run

The first run with half the hosts gone had its time limit set at 33.3 s, below the 37.8 s of the storm without faults, and two guests were
cut off. It was run again with the limit that the other runs had.

### 1,003 nodes collapsed

With 17 nodes and 34 guests on each core, the farm never settled. Before the storm began, nodes knew only 917 to 996 members. From then on
about 140 were out of the roster at any time, because their control connections timed out (7 s) and were made again. Each change makes every
node rebuild its grid, and it also redialled every broken link, so the overload fed itself. Late answers then turned into insisting on the
origins: 3.8 sends a piece. No byte was wrong, but 41% of the guests had not booted after 120 s.

The cause is read from logs and code, not from a profile. Links now keep their back-off when the roster changes, which has not been measured
at this size. Still to try: applying roster changes at a bounded rate, and letting a slow host stay in the roster longer than a closed one.
