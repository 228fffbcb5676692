# Routing: whom a host asks for a piece

## The problem

Two origins can send one boot's pieces in under a second, but every host's copy only in minutes. So hosts must get pieces from
each other, from the first second on, when nobody holds anything and everybody wants the same. A queueing model made before any
code ranked five routes at 400 hosts: rack delegate then root, and one home host a piece, tied at 1.11 times the think time; a
random mesh gave 1.8, one tree 6.5, and origins alone 9.9. Only the first stayed flat at 10,000 hosts, so it was built.

The first version that booted 80 guests on 40 hosts is the tag `first-storm`, commit 87ed383. Its slowest boot was 17.5 s
(16.5 to 17.8), with 410 MB from the origins and no wrong byte.

## Choices made while building

- **Links go one way.** Each host dials its own link to a neighbour, so a pair has two. That doubles the sockets, but needs no
  tie-break, and a request never waits in a socket behind pieces.
- **Ranks, not timeouts, prevent deadlock.** A request joins only a fetch of lower rank. The simulator's test of disagreeing rosters
  has a limit below the first hedge, so a cycle cannot hide behind a timeout.
- **An origin sends a piece once and then names its holder.** Hosts with partial rosters all think that they are roots. With this
  rule, 20 hosts that start with their guests cost the origins 1.00 copies.
- **A ping replaces "I am waiting".** An acknowledgement for every miss would add a message to each. A ping is sent only after 40 ms.
- **Pods.** At 10,000 hosts, pods of about 16 rows gave a host up to 123 links. Another pod costs about two links and another row
  one, so pods are now twice as large, and no host needs more than 110.

## Alternatives, simulated

Commit 86c594b has each as a switch (`SWARMBOOT_VARIANT`). The figures are the slowest boot in seconds from `lab simulate`, with no
processor costs, one run each; a seed replays exactly.

| Design | 100 hosts, 0.5 ms | 100 hosts, 5 ms | 100 hosts, 5 ms, no plan | 40 hosts, real traces | 400 hosts, 30 GB |
|---|---|---|---|---|---|
| **Every read takes its route (chosen)** | **3.36** | 3.90 | **8.18** | **4.56** | **9.24** |
| Unplanned reads go straight to an origin while that mostly works | 3.55 | 3.86 | 9.28 | 4.56 | 9.30 |
| They always do | 3.57 | 3.95 | 10.49 | | |
| As the second row, with an advertised holder before the delegate | 3.73 | 3.97 | 10.11 | | |
| As the second row, without telling the row what is hot | 3.62 | 3.80 | 12.19 | | |
| As the second row, with no lead for a host's own share | 3.42 | 3.83 | 9.24 | 4.72 | 9.31 |
| As the second row, with origins not pacing prefetch | 3.57 | 3.92 | 9.32 | 4.66 | |

The 100-host runs use `--scale 0.3 --origin-mbit 1250`; the 40-host one `--origin-mbit 500 --round-trip 1ms`.

Going straight to the origin was the first default, since the early model promised 20%. It was a wrong guess. Most unplanned pieces
are shared by a few hosts, so the origin turns the second asker back, and the root must then dial the first one: 138 links on one
host at 400, against 40. The lead and the pacing gain only 2 to 3%, where the origins' link is the limit, and the lead loses 4% in one
case; they stay for the first.

## What failed under faults

| Found by | Fault | Change |
|---|---|---|
| Simulator | With both origins dead, a read went through every alternate before searching the other rows: 139 ms | The search moves up when no origin can be reached |
| Real processes | Both origins overloaded: pings queued behind pieces, each origin became suspect in turn, and a piece left them 1.25 to 1.36 times | An origin is late only beside a quicker one, and gets longer while it is sending: 1.06 to 1.11. The first rule alone still failed a run |
| Real processes | An origin that answered pings but sent nothing was never suspected, and a read took 2.16 s | Its requests are hedged, and a source that is overtaken becomes suspect: 0.54 s on the same 2 cores |
| Simulator | Two bad delegates in one row: the third found both out again, and a read took 600 ms | Halving a detour's hedge time left 519 ms. Now a detour skips the delegates that its sender gave up on |
| Real processes | That change sent hedges to overloaded origins by a second path. They named the holder, whose copy was still queued, and the next hedge insisted: 1.58 copies | A named holder is waited for like the origin itself (1.01 to 1.19 in eight runs), and the request at 800 ms lets a busy origin refuse: 1.00 to 1.05 in 24 runs |
| Scripted peers | That wait had no bound: a named holder that only answered pings cost a read 1.35 s, and stalled prefetch for good | It lasts 600 ms, and only while an origin is busy: 0.71 s, and 1.02 to 1.14 copies under overload. At 750 ms the read took over 1 s |
| History check, seed 865907087 | With one origin down, a read took 2.014 s on a host whose own link had stopped crawling 0.4 s before | That host suspects everyone, so a read with no trusted peer now pings all suspects at once. The cause is inferred; TCP's own back-off may be another, and is not addressed |
| 400 processes | A mass start dialled the neighbours of every partial roster: up to 245 links | Neighbours are dialled on first use until the roster has stood for 150 ms |

## Without an origin

The search of the column is now followed by a sweep of the whole roster ([N79](bugs/N79-held-pieces-not-found.md)).
