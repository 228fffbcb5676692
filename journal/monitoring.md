# Seeing a storm without slowing it

Timings are from a 32-core AMD EPYC that was busy with other work (load 20 to 60).

## Metrics: Prometheus's library, or its text format

`swarmboot attach` is a process, so the binary's start-up is part of every boot, and a library that only the daemons
use is still initialised by every command. The measure was the CPU time of `swarmboot version`: the median of 200 runs,
builds alternating, three times.

| Build | Binary | CPU, ms |
|---|---|---|
| No monitoring | 20.2 MB | 15.8, 15.7, 17.2 |
| With `client_golang` (46da612, "Serve the view from origins, and add swarmboot farm") | 24.7 MB | 22.6, 23.8, 25.2 |
| Writing the text format (chosen) | 21.2 MB | 16.1, 16.0, 17.3 |

A trial that only linked the library had cost 1.3 ms, so the first version used it. That was a wrong guess about the
whole. `GODEBUG=gctrace=1` showed why: the library's initialisation took the heap to the collector's first goal, 4 MB,
and every command then paid for a collection on 32 processors. With `GOGC=off` the difference was 1.5 ms again.

Turning the collector off for short commands would have won back most of that. Writing the format wins back all of it, in
about as many lines as the adapter to the library had. Tests parse the output with Prometheus's own parser and linter. What
was given up is the Go runtime's metrics.

The margin is thin: `version` does not collect at `GOGC=90` and does at 80, so another 0.5 MB or so allocated at start-up
will bring the cost back. For the same reason the page's template is parsed at first use.

## The origin looks at the roster once a second

Hosts already report each second, and the roster keeps each one's latest report. The watcher copies the roster and adds up
the differences, so check-ins and pieces never wait for it beyond that copy. It takes 2.9 to 3.4 ms at 1,000 hosts.

Reports had each VM's median and 99th percentile, which cannot be added over hosts or subtracted over time. Nodes now also
count reads in 11 classes of latency, at 14 ns a read uncontended. Reports also carry the node's start time: a counter that falls
does not reveal a restart if the new process has already passed the old count, and an origin that restarts must not draw
a host's whole history as one second's traffic.

Bytes by image are an attribution. A piece can belong to several images, and a host relays pieces for others, so a host's
bytes are shared among its VMs that were busy in that second. Warming and relaying on idle hosts belong to no image:
in the pictured storm, 722 of the peers' 793 MB were attributed.

## The page has no script

It is one `html/template` with inline SVG and a `refresh` tag, which keeps the project in one language and leaves escaping to
the template. At 1,000 hosts it takes 11 to 13 ms to render. Each host is a 10-pixel mark whose shape, as well as colour, gives
its state; 50 racks of 20 take 300 pixels of height, and the lists are cut to ten rows. That size was looked at with made-up reports
(`go test ./internal/watch/page -save FILE`). The picture in the docs is of real processes:

    swarmboot lab storm --hosts 40 --rack-size 10 --image gen:1GiB --scale 0.05 --think-scale 20 --spread 30s \
        --fault 4s:pause:host13,28s:resume:host13

While it ran, the page's slowest boot was 6.5 s. The guests' own clocks gave 6.56 s for the healthy hosts.
