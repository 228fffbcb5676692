# Inlets, and the floors of a cold storm

With de07e2f, only 40 hosts of a farm of over 200 ask the origins. **It was [taken out again](#why-they-are-out).** With 100 hosts on one origin, that took a tenth off the median boot, and the origin sent 0.87 of what plain TCP streams did.
The aims for boot time and for an origin's processor time are still missed. **Nothing here was measured with 400 machines.**

## The problem

With [400 hosts](a-machine-each.md), an origin had about 200 busy links and sent 220 MB/s. With 40 it had sent 430 to 680. Each link had five requests in flight, so [gathering](gathering.md) found little to gather.

## The design

Each fortieth of the key line has one *inlet*: the delegate of one row, which would keep those pieces anyway. It has rank 0, which was unused, and it ends the routes of the other delegates.

- A guest's unplanned piece goes from the delegate straight to the inlet, so it has as many hops as before.
- All else goes to the root, which asks the inlet. That is one more hop for each piece, once for the farm.
- If the inlet fails, the roots ask an origin, as in a small farm.
- The wire is unchanged. A host of efbb8a3 that is asked as an inlet refuses or relays by its own rank, and an origin still names a piece's first holder. In one storm of 12 hosts of both builds, forced to have four inlets, each piece left the origins 1.01 times.

Making the 40 hosts the only roots is simpler, but each would send 240 MB of the hot set to the other rows instead of 25, which is 2 s at 1 Gb/s. It was not built. Nor were routes by a piece's place in the image,
which would keep a read's pieces together: a piece moves between releases, and would leave the rack's share that holds it.

## The farm

One 8-core origin served 100 4-core machines, through tunnels with round trips of 2 ms. The load was half of the 400-host storm's, as one origin sees it: `gen:16GiB`, with `--guests 4 --scale 0.5 --private 0.06`, gave 4.1 GB and
400 guests. But it came over 100 links, not 200. The store was in the page cache, and the guests were efbb8a3's. The builds took turns for 15 minutes. For this farm, trial builds had 20 or 40 inlets; 20 is what each of two origins now has.
Cells are the median and the range. The origin's figures are for seconds 1 to 5. No byte was wrong, and the worst read took 0.8 s.

| Design | Runs | Median boot, s | Origin, MB/s | Its CPU-s a GB |
|---|---|---|---|---|
| efbb8a3 | 3 | 12.7 (12.1 to 13.1) | 346 (328 to 385) | 4.5 (4.1 to 4.9) |
| No inlets | 8 | 10.3 (9.1 to 10.9) | 456 (397 to 523) | 3.5 (3.3 to 4.7) |
| No inlets, gathering twice as long | 1 | 11.1 | 423 | 3.7 |
| 40 links | 7 | 9.7 (8.5 to 11.7) | 484 (392 to 570) | 3.5 (2.7 to 3.9) |
| 40 links, gathering twice as long | 1 | 10.1 | 424 | 3.7 |
| **20 links** | 6 | 9.3 (8.8 to 10.7) | 528 (441 to 547) | 3.2 (2.9 to 3.4) |

The ranges overlap. Up to 1.1 of the origin's cores were stolen, and slow runs tended to have more of that. The first round alone suggested a gain of a fifth, and the third none. With 20 links, five of six runs beat the run without inlets before them.

**Only the first round has every build's slowest boot:** 20.0 s for efbb8a3, 15.7 without inlets, 12.4 with 40 links and 13.0 with 20. Then several machines became much slower, and the time limit was too short for them. It cut off 4 to 20 of the 400 guests in
all later runs but one, and 61 once. That leaves the medians whole. With 20 links, the inlets' own guests took 0.1 to 0.5 s longer than the median.

**Inlets cost something where an origin is limited only by its link.** `lab simulate --image gen:30GB --hosts 400 --round-trip 2ms --attach 80ms` has no cost for a packet, and hosts of 1 Gb/s:

| Inlets | Median, s | Slowest | The largest upload, over the mean |
|---|---|---|---|
| None | 8.6 | 10.7 | 1.10 |
| 80 | 8.8 | 10.8 | 1.32 |
| 40 | 9.1 | 11.4 | 1.63 |

These runs lacked read-ahead. [With it](simulator.md#the-time-without-read-ahead) all three are faster, in the same order.

Forty were chosen, since no real origin has yet filled its link in a storm. On a farm whose origins do, 80 or none would be better. Simulated farms of up to 40 hosts, forced to have five inlets, passed the fault tests but for one read of 524 ms
among paused hosts, where that test allows 500. `test/faults` passed with two inlets forced. In 16 simulated storms of 220 hosts, with a tenth of them and an origin failing,
the worst reads were 0.47 to 1.06 s with inlets, and 0.47 to 1.07 without.

## Why they are out

| Evidence | Inlets |
|---|---|
| 100 machines behind tunnels | A tenth faster by the median, with ranges that overlap |
| 400 simulated hosts whose origins fill 10 Gb/s, which is the farm that the product is for | 6% slower |
| [220 real nodes on saturated cores](fourth-check.md#inlets), in turn | 109, 28, 268 and 60 reads over 2 s, against 0, 9, 3 and 18 |
| 400 machines, the only size at which they would be on | Not measured |

A tenth of the hosts carry the whole farm's misses, so the slowest of them sets the tail. That cost is measured, and the gain at full size is a guess. So main is without them, and an origin's rate
at 100 hosts is the 456 MB/s above, or 0.75 of plain streams. de07e2f applies cleanly. The trial to make is a cold storm on 400 machines with and without it, with the probe below on the same machines.

## The floors

`bench/floor` answers requests with 24 KB from memory. It ran on the same machines, with about 1,000 requests in flight, each of which came back 8 ms after its answer. Cells are two single seconds of one run; a semicolon parts two runs.

| Traffic | Machines | Links | Gathering, ms | MB/s | CPU-s a GB |
|---|---|---|---|---|---|
| Plain streams | 100 | 100 | | 612, 571 | 0.9, 0.8 |
| Plain streams | 40 | 40 | | 603, 699 | 0.9, 0.8 |
| TLS streams | 100 | 100 | | 554, 590 | 1.8, 1.8 |
| Plain answers | 100 | 100 | 0 | 369, 324 | 2.0, 2.0 |
| Plain answers | 100 | 100 | 15 | 750, 799 | 0.8, 0.7 |
| TLS answers | 100 | 100 | 0 | 500, 425; 683, 568 | 2.5, 2.6; 2.0, 2.2 |
| TLS answers | 100 | 400 | 15 | 630, 595 | 2.1, 2.1 |
| TLS answers | 100 | 200 | 15 | 719, 709 | 1.6, 1.7 |
| TLS answers | 100 | 100 | 15 | 645, 695 | 1.8, 1.8 |
| TLS answers | 50 | 50 | 8 | 679, 634 | 1.7, 1.8 |
| TLS answers | 25 | 25 | 0 | 697, 655 | 1.7, 1.9 |
| TLS answers | 25 | 25 | 8 | 713, 708 | 1.4, 1.5 |
| TLS answers | 10 | 10 | 8 | 582, 625 | 1.4, 1.3 |

Either few links or gathering brings answers up to the streams' rate. The number of connections matters little on 100 machines, so **the probe does not explain the 220 MB/s of 400.** A cost for each peer machine, in the tunnel, remains the guess.
The probe's requests also reach the origin more evenly than a storm's, whose hosts are busy.

| Target | Aim | 100 hosts, 20 links | The measured floor |
|---|---|---|---|
| The origin's rate, over plain streams' (607 MB/s) | 0.85 | 0.87 in mid-storm, from 0.73 to 0.90; 0.68 of the probe's best | |
| Median boot, over efbb8a3's | 0.6 | 0.73 | Streams carry the 4.1 GB in 6.8 s, which is 0.53. With no private reads, a boot took 4.6 s |
| Slowest boot | 0.6 | 0.65, in one round | With no private reads, the slowed machines took over 11.7 s, against efbb8a3's more than 21.7 with them |
| The origin's CPU-s a GB, over efbb8a3's | 0.35 | 0.71 | The TLS probe, which reads no store, takes 0.32 to 0.40 |

The floor of 0.53 needs the streams' rate from the first moment to the last. The origin sends half of it in the first second, and less again as guests finish, so 0.6 is close to it but is not ruled out.
Of the origin's time, 28% was Go's scheduler, 22% TLS, 18% finding and reading pieces, and 12% writing.

## An origin's processor time

Go's monitor thread took 22% of a lightly loaded origin's time, since each read of the store woke it. [Unannounced reads](farm-costs.md#an-origins-processor-time) had been turned down, because one that hangs stops the process.
Now `cachestat` first says that every page is in memory, and any other read is announced. A hung disk could still catch a read whose pages leave between the two calls, or that meets another reader's mark for read-ahead.
Hosts would then go round that origin, as they do round a paused one.

By itself, on two busy cores with four hosts, that gave 4.6 and 4.5 CPU-s a GB against 6.8 and 5.9. Under the 100 hosts, where the monitor never sleeps, one run without it was within the noise.
In the standard storm `private`, on an idle 32-core VM, in turn:

| Design | CPU-s a GB | Over efbb8a3's | Slowest boot, s |
|---|---|---|---|
| efbb8a3 | 7.6, 7.3, 7.2 | | 20.7, 14.2, 14.2 |
| Gathering and unannounced reads | 6.4, 6.2, 5.9 | 0.85 | 19.7, 14.7, 13.7 |
| That, with `GOMAXPROCS=1` for the origins; one run | 3.8 | 0.53 | |
| The TLS probe on loopback, at the same rate on 20 links, not gathering | 5.1 | 0.70 | |

The aim of 0.5 is missed. At 60 MB/s the cost is in waking threads, so even the probe misses it. One thread nearly meets it, and saves a tenth of a core, but the origin above needed 1.7 cores, and a publish needs more. It was not kept.

## The unannounced reads are gone

They could stop a whole origin with no race at all ([X21](bugs/X21-hung-disk-stops-origin.md)).
