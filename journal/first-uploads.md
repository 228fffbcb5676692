# Use the time of a first upload, and let filling wait

The aim was 0.8 of 7247799c's whole wait in the judge's `fresh`, where 25 s of upload were followed by a storm with no plan.

## The design

A host that has booted nothing takes an upload in which nine pieces of ten are new. It takes its share, and as much of the rest as it would
fill itself with (877e6d10). The origins still send one copy to each site. Hosts learn of pieces only from the leaves of the index
that is being published, as before, so a followed build's drafts stay on the origins.

Origins no longer relay an upload that fills their links. So roots no longer put off a quarter of their pieces, or spread their requests over time.

## The origin's window collapsed

The first try gained nothing. On 40 hosts the whole wait was 39.15 s, and the origins still sent 384 MB during the storm, where a cold one takes 517.

An origin sizes its window for prefetch by the round trips of its acks. A direct upload fills the origin's inward link, so every ack waited in that
link's queue, which holds 20 ms. The window's least size, 256 KiB, then carries about 13 MB/s, which fits what the hosts had got.

An ack now says when it left, and the origin takes the queue on the way back off the round trip (0dadb449). The estimate fades by 200 µs a second, so
a clock that drifts cannot hide a queue on the way out. On 5 hosts and 4 busy cores, one run each:

| Build | Origins' MB before the storm | During it | Publish; slowest boot |
|---|---|---|---|
| Round trips | 905 | 173 | 26.5; 11.0 |
| The way out | 1,773 | 2 | 28.1; 9.7 |

The second build also had a larger default budget, so its hosts took more. The publisher shared those cores with the hosts.

## The result

**The aim is missed, at 0.96.** One pair on 40 hosts and 32 cores:

| Build | Publish + slowest boot, s | Daemons' CPU-s | Hosts' MB in the storm | Origins' MB in the storm |
|---|---|---|---|---|
| 7247799c | 25.24 + 14.58 = 39.82 | 359.8 | 17,411 | 225 |
| 3c58f782 | 25.33 + 12.81 = 38.14 | 316.8 | 11,123 | 338 |

**The origins send more during the storm than before.** Hosts had only about 37% of what they then read, which is less than they had room for.
So at 40 hosts something still limits idle work. A host's share probably waits in one queue with the rest, for the next leaves too.
Letting shares go first, and larger windows for idle work, are the next things to try.

The judge keeps caches on tmpfs, where a host fills only an eighth of its memory budget. That rule [has its reasons](filling-hosts.md), and was left alone.
The floor is the upload, which the origins' links hold to 23 s, and a boot in which every piece is decoded on demand.

## Filling waits for shares

A host went on to fetch the whole image as soon as it had its own share, which is many times the bytes that others were still waiting for.
Origins now tell hosts while any host reports an image as pending, and hosts fill only when none does (7ec69ed1). It is the storm's mechanism, with the same bound of two minutes.

Twenty hosts in two racks shared one link of 400 Mb/s, and warmed an image of 115 MB, whose shares need 240. The builds took turns on a busy machine.

| Build | Until `warm --farm --wait` returned, s | MB sent by then |
|---|---|---|
| 7247799c | 8.3, 7.8, 8.1 | 411, 375, 394 |
| Filling waits | 6.4, 6.2, 6.1 | 307, 288, 291 |

With an origin that had started only 4 s earlier, both took 12.2 s, although the shares were placed after 4.9. The command presumably waits for that origin's roster.

Whether this was the cause of [slow warming on separate machines](slow-filling.md) is still not known.
