# Costs that grow with the farm

## Links

Some hosts of a 400-host farm had 370 links. A host links to every host whose range overlaps its own, which is about the farm's
size over its row's. The simulator showed two ways to a small row; which of them the real farm met is not known.

| 200 simulated hosts, 29 neighbours each | Most links before | Change |
|---|---|---|
| One more host, alone in its rack and so in the pool | 202 | A row of fewer than 4 joins another |
| Rosters grow in ten batches, so that rows start small and old links linger | 98 | At most 32 links to hosts that are no neighbours, closed after 5 s without use |

Both now stay within 63. A cap of 16 made origins repeat pieces 1.33 times while rosters disagreed. A rack of 4 among racks of 20 still
has five times the links.

## The grid

A roster batch at 10,000 hosts cost each host 5.9 ms. It now costs 1.1 ms: unchanged racks keep their rows, and the map of hosts
gave way to a binary search. The rest is copying and comparing the roster, which arrives whole. A farm with no rack labels is one pool, and is still rebuilt.

## An origin's processor time

The upload queue scanned all links for each piece. It now keeps a line of the links that wait, and a piece costs 0.2 µs among 10,000.

The aim was 0.3 of de13a33's time for each GB, and it is missed. `lab storm --image gen:1GiB --hosts 3 --scale 0.5`, at 1 and 10 Gb/s, all on
4 cores of a busy machine, one to five runs each:

| Step | CPU-s a GB | Kept |
|---|---|---|
| de13a33 | 7.9 to 8.3 | |
| Reused buffers, one receipt for a batch, and none for demand alone | 5.5 to 5.8 | Yes |
| No hash until a host complains | 4.5 to 4.8 | Yes |
| Then batches of 256 KiB, and a lead of 4 MiB for a host's own share | 4.6 to 4.9 | No; it also slowed simulated reads |
| Or hosts gather their prefetch requests for 3 or 10 ms | 4.8 and 4.2 | No |
| Or one thread | 3.7 to 3.9 | No; an origin also takes publishes |

Reading, encrypting and writing cost about 1.6 CPU-s a GB, or 0.2 of the old total. That is the floor. The rest is wake-ups: in a storm of 6 hosts
an origin woke 3,700 times for 5,600 pieces, half of them for a receipt and a quarter for a guest's request, which cannot wait for a batch. Go's monitor thread took
19% of the profile, and its scheduler 24%.

A second round went after those. `lab storm --tmpfs --image gen:2GiB --hosts 16 --scale 0.5 --host-mbit 1000 --origin-mbit 10000`, on 32 cores that ran
nothing else, with switches in one build; three runs each. Waking an idle core costs more than switching on a busy one, which may be why all figures are higher here.

| Design | CPU-s a GB: median (range) | Of de13a33's | Kept |
|---|---|---|---|
| de13a33 | 14.0 (13.6 to 17.7) | 1 | |
| The steps kept above | 8.3 (8.0 to 9.6) | 0.59 | |
| A: socket calls that Go's scheduler is not told of | 8.3 (7.7 to 8.6) | 0.59 | Yes, for what it adds to B |
| B: the goroutine that reads a link writes the answers | 7.5 (7.1 to 7.9) | 0.54 | Yes |
| A and B (9df5461) | 7.3 (6.9 to 7.5) | 0.52 | |
| C: a root's pieces all have the same origin (50a5779) | 7.2 (7.2 to 7.6) | 0.52 | Yes |
| A, B and C | 6.7 (6.6 to 6.7) | 0.48 | |
| Those, and disk reads that the scheduler is not told of (7561d17) | 5.6 (5.5 to 5.8) | 0.40 | No |

One announced call wakes the monitor, so A pays in full only with the last row. That row is unsafe: `RWF_NOWAIT` may still start read-ahead, and a call that
hangs unannounced stops the collector, and so the whole process. ([Later](inlets.md#an-origins-processor-time) it was kept for pages that are known to be cached.) A host's own time fell by about 3%, which is within the noise.
At 400 hosts on separate machines, single runs gave 3.3 to 4.0 CPU-s a GB, against 6.2 and 6.4 for de13a33. Before these changes they gave 3.5 and 4.4, so the gain is
not shown there.

An origin with a damaged store now sends a wrong piece before it knows. That host complains and prefers the other origin for a minute, and the
origin then hashes everything until it restarts.

## Placement through a straggler

At 400 hosts, those that had booted began to place the release, and its roots included hosts that were still booting. Each of those sent 37 MB/s instead of 8,
and one slow machine took 40 s. A busy host now refuses routed `Idle` requests (9f708ce), so the next root takes them. Holding them instead was not built: a lane
would fill with one busy root's pieces, and move only every 3 s.

## Wrong guesses at 1,003 nodes

With 1,003 nodes on 56 cores, 4,500 to 5,900 reads took over 2 s, against 307 for de13a33, and the origins sent about 3 GB instead of 0.9. The first guess was that hosts with slow
reads counted as quiet and began to place, so since 5086f1c a slow piece puts idle work off by ten times its wait. That did not help, and nor did switching
placement off or giving nodes less memory, so the deadline was blamed next. Counts on one machine then cleared the deadline, and showed two causes at once: links that waited for new memory, and
placement during boots whose reads were slow though nothing was fetched for them. [overload.md](overload.md#every-host-short-of-processors) has the counts and the fix.
