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

Reading, encrypting and writing cost about 1.6 CPU-s a GB, or 0.2 of the old total. The rest is wake-ups and small reads: a batch
averages 2.5 pieces, because steering and demand ask for few at a time and two origins split every request.

An origin with a damaged store now sends a wrong piece before it knows. That host shuns it for a minute and complains, and the
origin then hashes everything until it restarts.
