# Booting during the upload

## The problem

[Two stages](bootable-then-safe.md) leave the upload in the wait. A first Debian image is 1.4 GB stored, which takes 24 s into origins with 500 Mb/s, while a storm reads about a third of that.
The digest needs every piece compressed, but not sent.

## The design

**Where the pieces wait.** A prototype kept them in memory, which took 3.7 GB for an image of 8 GB. Compressing them again on demand would double the publisher's work, needs a map
from names to offsets, and cannot serve a pipe, a URL or a packed file. So they go to a spool in `TMPDIR`. Its hash table's chains run through the file, so it takes 9 MiB for any image.
The set of names already sent also grew with the image, in every publish. It now forgets, and the origins' answer to an offer catches most repeats.

**The index goes first,** since `gc`, the choice of a parent and the plan all walk it. Each page is also spooled, and hosts hear only of that second copy. Otherwise they would try to
place pieces that have not arrived.

**A pull holds no turn at the disk,** or a paused publisher would stall other images' reads. It did hold its place in the link's queue, with the same effect,
and [now waits outside it](bugs/N1610-waiting-pulls-block-other-images.md). Placement never pulls. At first, pulled pieces were passed on and not stored,
so that a resumed or killed upload had a single way in which pieces became durable. That sent a boot's pieces twice, and [now they are kept](#sending-each-piece-once).

**The image is announced only once it is whole.** Until then, hosts learn of it by attaching.

## How the bulk yields

A first image onto empty origins and hosts, with 1 Gb/s for both origins, on 8 cores. One run each, in seconds.

| The bulk | Hosts | Bootable | Slowest boot | Whole wait | Safe |
|---|---|---|---|---|---|
| Does not yield | 6 | 6.8 | 19.9 | 26.7 | 28.1 |
| Has one batch of 128 KiB under way while there are pulls (bad926a) | 6 | 6.4 | 12.2 | 18.5 | 30.6 |
| **Also pauses for 20 ms after each, while pulls are dense** (7631723) | 6 | 6.2 | 11.5 | 17.7 | 32.8 |
| As in bad926a | 10 | 6.6 | 16.4 | 23.0 | 32.4 |
| bd3661c, which uploads first | 10 | 24.6 | 12.9 | 37.5 | 24.7 |

A batch's offer travels behind the last batch, so one batch at a time clocks itself, and needs no estimate of the link. It keeps queues short, but still takes a large share of the link,
and the relay takes as much from the origins' outgoing links, which guests need. Of the time to bootable, 4.7 s is compressing on 8 cores, and 1.2 s is the wait of origins that have just started.

In bad926a, the requests that bind the name shared a connection with 16 MB of batches. From the last answer to a find until the first attach took 0.9 s on 10 hosts. With the bulk on its own connections and
batches a quarter as large, it took 0.3 s on 6.

Holding the bulk back until the digest is known (41e52ff) gained nothing for a next release: 6.21 s against 6.27, one run each. Its finds ended 0.13 s sooner, and two steps of the log
then took 0.25 s each, as a lost packet would cause.

## Figures

The same first image on 10 hosts and 8 cores, in turns. On 40 hosts the ratio was [0.50](bootable-then-safe.md#every-aim-beside-its-floor).

| Build | Bootable | Slowest boot | Whole wait | Safe |
|---|---|---|---|---|
| bd3661c | 24.4, 24.6, 24.7 | 15.6, 15.6, 14.1 | 40.0, 40.2, 38.8 | As bootable |
| Early (1dab382) | 5.6, 6.8, 5.7 | 14.4, 14.7, 14.9 | 20.0, 21.5, 20.6 | 35.6, 35.0, 35.4 |
| Not early (1dab382), one run | 27.3 | 13.8 | 41.1 | 27.6 |

So the wait is 0.52 of what it was, and safe comes 11 s later. The publisher's peak memory was 263 MB for a first image of 8 GB.

The last row's upload is 3 s slower than it was, and the stages account for only 0.6 s at its end. The likely cause, which was not isolated, is that hosts now fetch their shares meanwhile. Each origin then sends half of the image
to its peer and half to the hosts, which fills its outgoing link exactly. In return the origins sent 129 MB during the storm, and not 516.
[Both causes](root-shares.md#bursts-stalled-the-relay) were found later.

## Sending each piece once

On [400 hosts](whole-wait.md#a-first-image), 6 GB crossed the publisher's link twice, and safe came after 146 s where the link needs 79.

| Option | Verdict |
|---|---|
| Relay each pulled piece at once | Not built. It would double what an origin sends during the storm, and a slow peer would hold up guests' reads. |
| Send a reference in place of a pulled piece, for the origin to expand into its relay | Not built. It needs a new kind of frame, and an upload would fail if the origin had lost the piece. |
| **Keep pulled pieces, and let the origins copy them from each other at the end** (fb68ac39, 145628a1) | Chosen. |

The publisher passes over the pieces that it has lent. When the rest has gone, it has the origins exchange them, and then offers them like any others. So each origin reads its copy,
the publisher checks that the piece decodes to its content, and whatever is lacking is sent. No guarantee rests on the keeping, and an origin whose disk is behind just drops pieces.
In the first version an origin could ask its peer before that one had stored its last half megabyte. Now all store theirs first.

The trial is a twentieth of that farm: 20 hosts and 40 guests, an image of 1 GB (414 MB stored), and a publisher at 50 Mb/s. Each guest reads 31 MB that all read, and 130 ranges of 16 to 256 KiB of its own.
The builds ran at the same time, on 16 cores that other work overloaded. In the third round the load average was about 200, and processors set the pace.

| | MB over the publisher's link | Whole wait, s | Safe, s |
|---|---|---|---|
| Before (61b59f51) | 701, 712, 670 | 69.6, 70.6, 112.8 | 119.5, 122.6, 129.6 |
| Pulled pieces are kept | 420, 421, 416 | 66.8, 67.7, 111.2 | 74.9, 77.1, 127.2 |

So where the link is the limit, safe comes about a tenth after the 69 s that it needs, and the whole wait hardly moves. It has not been run on 400 hosts.

Little more could be gained there. The traces of 800 such guests touch 67% of the 24 GB image, counted in pieces of 60 KiB. After the 4.3 GB that left before the digest was known, they needed about 3.7 GB more, or 31 s.
That makes a floor of 67 s, against the 96 that was measured. Root shares cannot explain the rest, since placement never pulls. Read-ahead and repeated pulls can, and they were not told apart.

## A guest that waits for a prefetched piece

Pulls for guests go ahead of prefetch. But a pull kept the urgency with which it began, so a guest that caught up with its read-ahead waited behind every other guest.
That shows only when all 256 places for pulls are taken, so these runs of the same trial had 13. They were as crowded.

| A waiting prefetch | p99 read, s | Worst read, s | Reads over 2 s |
|---|---|---|---|
| Stays behind all demand | 1.17, 1.31, 1.31 | 3.1, 3.2, 4.2 | 9, 40, 53 |
| Shares one queue with demand (a trial, in the first round) | 1.09 | 2.0 | 1 |
| Is promoted when its host says so (cab3068a) | 0.63, 0.56, 1.23 | 1.4, 5.4, 5.5 | 0, 2, 67 |
| **That, or after 750 ms** (2fa94537; three at once, after the others) | 1.17, 1.09, 1.06 | 2.3, 1.8, 2.4 | 2, 0, 3 |

A promotion that arrives just before its pull is lost, which probably caused the read of 5.4 s. The time limit bounds that, and gives back the gain at the 99th percentile.
Reads can still pass 2 s on such a link. Promise 4 does not cover an unfinished early upload.
