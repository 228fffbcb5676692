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

## With many hosts it still collapsed

That was not enough for 40 hosts. One pair on 32 cores:

| Build | Publish + slowest boot, s | Daemons' CPU-s | Hosts' MB in the storm | Origins' MB in the storm |
|---|---|---|---|---|
| 7247799c | 25.24 + 14.58 = 39.82 | 359.8 | 17,411 | 225 |
| 3c58f782 | 25.33 + 12.81 = 38.14 | 316.8 | 11,123 | 338 |

**The wrong guess was that shares waited behind the filling** (N3320). The origins' counters were read every 2 s, with 40 hosts on 4 cores and guests that read next to nothing.
The hosts kept up while the publisher was short of processors. Whenever the upload filled the inward links, each origin fell to about 5 MB/s, long after the filling had ended.

The least window holds four batches, so each of 40 links seldom has a turn. TCP then starts slowly again, and a batch takes several round trips, each with an ack that waits behind the upload.
Only the last of those waits was taken off. The rest looked like a queue on the way out, which kept the window small and the turns rare. This account fits the rates and the cure, but TCP's own state was not looked at.

For a batch of idle work, the origin now takes off three more such waits, and at most 60 ms more (386c87fa). Other multiples were not tried.
The cost is that a real queue of that length can hide on the way out, while the way back is queued too. A batch with anything more urgent is judged as before.

## The result

**The aim is missed, at 0.90 in the better run and 1.03 in the worse.** These are one sitting's runs on 40 hosts and 32 cores, in their order, between storms of `private`:

| Build | Publish + slowest boot, s | Daemons' CPU-s | Hosts' MB in the storm | Origins' MB before it; in it |
|---|---|---|---|---|
| 386c87fa | 26.36 + 14.24 = 40.60 | 384.5 | 1,239 | 1,573; 7 |
| 7247799c | 24.66 + 14.82 = 39.48 | 368.4 | 17,035 | 1,854; 350 |
| 386c87fa | 26.00 + 9.65 = 35.65 | 230.3 | 1,098 | 1,604; 6 |

The filling stays, since hosts now have nearly all that they read. The two runs of 386c87fa moved the same bytes, and differ by 154 CPU-s.
The first probably paid for memory that the VM had never touched, as full caches need more than `private` does. That was not checked.

**The publish took 5 to 7% longer.** The hosts' acks now share the origins' inward links with the upload, which may be why.
The aim needs 31.6 s in all, which leaves under 7 s for the boots after even 7247799c's upload. With next to nothing left to fetch, they took 9.65 s on processors that were 82% busy.

An upload that never lets its queue drain outlasts the estimate of the way back, which loses 20 ms in 100 s. No upload that long was tried.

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
