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

**A pull holds no turn at the disk,** or a paused publisher would stall other images' reads. Placement never pulls. Pulled pieces are passed on and not stored: the upload
brings them anyway, so a resumed or killed one has a single way in which pieces become durable. That sends a boot's pieces twice.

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

The same first image on 10 hosts and 8 cores, in turns. It has not been run on 40 hosts.

| Build | Bootable | Slowest boot | Whole wait | Safe |
|---|---|---|---|---|
| bd3661c | 24.4, 24.6, 24.7 | 15.6, 15.6, 14.1 | 40.0, 40.2, 38.8 | As bootable |
| Early (1dab382) | 5.6, 6.8, 5.7 | 14.4, 14.7, 14.9 | 20.0, 21.5, 20.6 | 35.6, 35.0, 35.4 |
| Not early (1dab382), one run | 27.3 | 13.8 | 41.1 | 27.6 |

So the wait is 0.52 of what it was, and safe comes 11 s later. The publisher's peak memory was 263 MB for a first image of 8 GB.

The last row's upload is 3 s slower than it was, and the stages account for only 0.6 s at its end. The likely cause, which was not isolated, is that hosts now fetch their shares meanwhile. Each origin then sends half of the image
to its peer and half to the hosts, which fills its outgoing link exactly. In return the origins sent 129 MB during the storm, and not 516.
