# Overload: fair shares, and a way back

## A guest beside scanners

A small read took 3.7 s beside six guests that scanned at depth 64, because every queue served demand in order of arrival.

| Design | Verdict |
|---|---|
| Servers take guests in turn | Not enough alone: the scanners' pieces fill the host's own link, and their late reads go to the origins again |
| Each request carries a due time from its guest's backlog | Not built. It needs no labels, but falls back to order of arrival once a guest's share is below the assumed rate |
| A window for each guest on its own host, and servers take guests in turn (chosen) | The window also bounds the wait of a read that joins a scanner's fetch |

Simulated, with 8 hosts and origins at 1 Gb/s. The slowest read of a guest at depth 1, which needs two index pages first, and of one at depth 16:

| Scanners, at depth 64 with reads of 4 MiB | Before | After |
|---|---|---|
| Six on the same host | 19.8 and 6.5 s | 0.07 and 0.12 s |
| One on each host | 10.0 and 4.3 s | 0.10 and 0.17 s |
| Four on each host | 21.2 and 10.1 s | 0.23 and 0.52 s |

On real processes, six scanners on a 200 Mb/s host left a guest at depth 16 a worst read of 0.31 and 0.38 s in two runs.

## A crawling link

Patience ran while a read's pieces were queued. It now runs only while no origin that may have the piece is linked, and not
while pieces still crawl in. On a 2 Mb/s link, 16 reads of 2 MiB all completed, the last after 93 s, with the link 94% full.

## Recovery

Queued read-ahead never expired: after 10 s of random reads and 10 s of rest, 20 simulated hosts still had 540,000 pieces to fetch. Guesses now expire after
3 s. That was the known cause, and it was not enough. The test was 120 real nodes with 8 MiB caches and both origins on 2 cores,
with 32 random reads in flight on each node for 20 s; one run each.

| Step, cumulative | Reads done | The last read ended |
|---|---|---|
| de13a33 | 4,680 after 53 s | Not within 33 s of the load's end |
| Expiry, shares, and the new health model | 2,519 after 58 s | 160 s after it, in another run |
| Older requests ping less; deadlines double; relayed requests never expire; no guesses while a read is late | 7,121 after 53 s | Not within 33 s |
| Ticks and pings slow down as pings get slower | 2,481 after 85 s | Not within 65 s |
| A silent link is kept while its kernel acknowledges | 12,615 | 9.9 s after it, and the farm was then quiet |

An origin gets the same share of the processors as any node that is awake, so 120 nodes that only ticked and pinged left it
a hundredth. Hosts then took its silence for a broken path, and their handshakes used up the rest. `TCP_INFO` tells the two apart.
The remaining 10 s are the 3,840 reads in flight, at the 400 a second that two cores manage. The worst read took 30 s.
