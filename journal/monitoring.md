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

## The page: rendered by the origin, patched by a script

The first page had no script: one `html/template` with inline SVG, and a `refresh` tag. That kept the project in one language, and was a
mistake. A reload of a restarting origin left the browser's error page, which never reloads. A reload of a frozen origin never
ended, so a healthy page stayed for ever. Every reload also dropped the selection and the focus, so there could be no search box.

| Option | For | Against |
|---|---|---|
| `refresh` (de13a33) | No script | The faults above. A page cannot say that it is stale unless something in it runs |
| JSON, rendered in the browser (not built) | Less to send | A second set of formatters, and escaping becomes the script's job |
| A library that morphs the DOM (not built) | Less code of our own | With no build step it must be copied into the tree, or fetched by browsers on closed networks |
| Fetch the same HTML, and patch what differs (chosen, 75dbfc7) | One renderer, which escapes everything | 50 lines of patching |

With 1,000 made-up hosts the origin renders in 4.6 ms. A whole update in Chromium, from the fetch to the layout, takes 14 ms, and 120 to 155 ms
with 2,000 VMs listed. So there is no paging and no virtual list: long lists scroll, and only a search stops at 50 rows until asked.
The script has JSDoc types, which `tsc` checks, so the file that is checked is the file that is served.

At first the script left selected text alone, to keep the selection. A figure that someone had double-clicked then froze on a page that looked
live. Now a selection lasts only while its text is still true.

Each host is a 10-pixel mark whose shape, as well as colour, gives its state. Lists put missing hosts and their VMs last, since in the
screenshots one dead rack pushed the only VM with I/O errors out of sight (`go test ./internal/origin/dashboard/page -shots DIR`). The picture in the docs is of real processes:

    swarmboot lab storm --hosts 40 --rack-size 10 --image gen:1GiB --scale 0.05 --think-scale 60 --spread 30s \
        --fault 14s:pause:host13,45s:resume:host13,16s:pause:host27,23s:resume:host27

| In that storm | The page | The guests' own clocks |
|---|---|---|
| Slowest boot on a healthy host | 10.8 s | 10.80 s |
| The stall on the host that was paused for 7 s | 6.7 s | 6.99 s |
| Reads over 2 s | 0 | 1 |
| Guests whose `attach` met the other paused host | Not among the slowest | Up to 34 s, 24 of them in `attach` |

The last two rows are known misses. A stopped process cannot tell when a request reached its socket.

[honest-figures.md](honest-figures.md) has the decisions about what the figures mean.
