# What holds an origin below its link's speed

Three things did: a cold page cache, packets, and wake-ups on the hosts. Requests to an origin now gather while its link has a queue, a pack that is being served is not read ahead,
and the goroutine that has an urgent message writes it.

## The problem

In a cold storm of 400 hosts, two origins sent 0.3 to 0.35 GB/s together, at over 10 CPU-s a GB. A waiting node used half a core to receive 7 MB/s.

To profile that for less than 400 machines, one 8-core origin served 400 guests on 40 4-core machines, from a 16 GiB image. The boots were a tenth of the usual size and 30% private, which
gives each guest the usual 21 MB of its own. Traffic ran through tunnels on the same cores. Each figure is one run, over the storm's first seconds, and machines differ, so compare only within a table.

| Plain TCP from that origin to those hosts | MB/s |
|---|---|
| Streams | 660 |
| Answers of 24 KB, ten requests in flight from each host | 520 |

## The page cache

**The first wrong guess was that packets explained everything.** The first run gave 320 MB/s, and later ones with fewer packets 370 and 430. But the first also read the disk, and that is where the 10 CPU-s came from.
These VMs drop unused page cache within minutes, so the 400-host storm had met a cold store too. With efbb8a3's links:

| The store is | MB/s sent | MB/s read from disk | CPU-s a GB |
|---|---|---|---|
| On disk | 321 | 297 | 9.2 |
| In the page cache | 519 | 1 | 3.8 |

With the cache emptied before each run, the disk gave 440 to 490 MB/s whatever was done, so it is the floor.

| Design | MB/s sent | From disk | CPU-s a GB | Kept |
|---|---|---|---|---|
| As it was | 312 | 438 | 9.3 | |
| Gathering, and a batch's disk reads return together | 326 | 490 | 9.9 | Only the gathering |
| That, no read-ahead, and `RWF_DONTCACHE` | 394 | 450 | 8.6 | Only no read-ahead |
| Instead, `cachestat` and then `O_DIRECT` into reused buffers | 413 | 471 | 8.1 | No |

Read-ahead fetched half as much again as was sent, since a read's neighbouring pieces look like a stream. The two uncached designs also remove the first touch of new pages, which was a fifth of the origin's time. But processors
were not the limit, and both would leave the store cold for the next wave of hosts. Leaving out read-ahead has not been measured apart from `RWF_DONTCACHE`.

## Packets

A piece is 24 KB, and cost a request, an answer and their acknowledgements, plus pings once it had waited for 40 ms. An origin already answered in one write what arrived together, but with hundreds of links nothing did.

With a warm store and every host's idle processors held awake:

| Design | MB/s | Segments in, a second | CPU-s a GB |
|---|---|---|---|
| As it was | 342 | 55,000 | 5.2 |
| No pings | 367 | 59,000 | 4.8 |
| That, and requests wait 10 ms for each other | 429 | 24,000 | 3.5 |

A fixed wait would slow every farm that has no queue. So a link times one demand at a time, takes off the time that it spent inside the origin and the link's best time, and lets requests wait for half of the rest.
While guests wait for each answer, that moves waiting from the queue to the host and adds none. Two other rules were weighed and not built. Nagle's, one batch in flight, doubles a lone host's reads of several pieces. TCP's own
round-trip time includes delayed acknowledgements. Gathering on the links between hosts too gave 653 MB/s in one run, within the 533 to 682 of four runs without it.

## Wake-ups on a host

A waiting node's profile was flat: a fifth in context switches, a fifth in the first touch of pages, and a tenth each in the scheduler's tick and Go's monitor thread. A relayed message woke the thread that read it, and then
another to write it. Now the first writes it, after it has let go of the scheduler's lock. Prefetch still goes through the link's writer, which batches it.

200 nodes on those 40 machines, 15% private, a warm store:

| Design | Median boot, s | Slowest | Node CPU-s | Origin, MB/s | Its CPU-s a GB |
|---|---|---|---|---|---|
| Neither | 8.7 | 14.1 | 2.59 | 396 | 4.8 |
| Gathering | 8.3 | 12.9 | 2.54 | 438 | 4.3 |
| And writing in place | 7.8 | 11.3 | 2.33 | 453 | 4.2 |

With ten guests on each of 40 nodes, whose threads seldom sleep, writing in place changed nothing (12.4 and 12.4 CPU-s, against 13.0 and 12.1).

## At full size

With [400 hosts on 400 machines](a-machine-each.md), a node used half of efbb8a3's processor time, but an origin sent no faster. [Inlets](inlets.md) gave it fewer links, on which more gathers, but were not kept.

## Not tried

A private piece passes two relays that will never need it. A delegate could ask the origin itself for what no plan lists, and be referred to the first host that did. That saves a third of the hosts' traffic, but a popular piece
would cost the origin a request from every rack. Asking the origin from the reading host was tried earlier in the simulator: 400 hosts took 37 s against 11.
