# The node: restarts, attach and memory

All figures are from a 32-core virtual machine with ext4 that was busy with other work (load average about 36), one origin and one
node on loopback, and a 4 GiB image with 3.3 GB of data.

## A restart must pause a guest for under 2 s

QEMU 7.2 reconnects at once, and then after 1, 3 and 7 s. So the pause depends on whether a socket is there at one of those moments,
more than on how fast the node is. The client was `qemu-io` with the options of `attach --format qemu`, looping over a 256 KiB write,
a 2 MiB read and a 10 ms sleep, and checking every write at the end. The pause is the longest gap between its replies.

| Restart | Sockets closed | Sockets held |
|---|---|---|
| SIGTERM, start at once | 1.02, 1.02, 1.02 s | 0.06, 0.08, 0.08 s |
| SIGKILL, start at once | 1.04, 1.37, 1.05 s | 0.08, 0.08, 0.11 s |
| SIGTERM, start after 1.2 s | 3.01, 3.01, 3.02 s | 1.31, 1.28, 1.30 s |

No write was lost in any run, and SIGTERM to exit took 18 to 67 ms.

Closed sockets meet the target only if the node is back within 1 s. The cache alone may take that long to close on a slow disk, and
then the pause triples. So systemd holds the sockets, in its file descriptor store. Socket units do not fit, since the sockets come
and go with the VMs. A script stood in for systemd in these runs; the units have been checked with `systemd-analyze verify` only.

Two orderings help without systemd. At start, the sockets are opened before the cache, so that QEMU's attempt at 1 s waits in the
backlog. At exit, the overlays are flushed while the guests are still being served.

## A socket belongs to a disk, not to a name

The first version used `nbd/VM.sock`. But QEMU never stops reconnecting, and accepts any disk under the export's name. After
`detach --force` and a new `attach` of the same name, which is what a CI job's retry does, the old guest would have written to the
new guest's disk. This was found by reading, not by a failure. A path that changes only after `--force` would not do, because a
QEMU that is backing off has no connection for `detach` to see.

Each disk now has a random ID that names its socket (commit "Give every disk a socket path of its own", 46cbf2c, whose parent has
the first version). The price is that a libvirt definition does not outlive its disk. A gain is that a VM's name no longer counts
against the 107 bytes of a socket's path.

## A VM's folder appears by a rename

Writing the record last would save one sync. But a folder without a record would then be either a crash's leftover, to be deleted,
or a damaged VM with a guest's writes in it, to be kept, and nothing would tell which. With a staging folder and a rename, an
incomplete folder is always damage. The record and the overlay are synced side by side, after prefetch has started.

From starting the `attach` process to the first 4 KiB over NBD, with an empty cache and no profile, nine runs took 20, 21, 28, 30,
32, 36, 37, 42 and 47 ms. A command that only starts and exits takes about 10 ms, and no package's initialisation takes 1 ms.
That is well inside 100 ms, so replying before the syncs was not tried.

## Attach while the origins are away

A name is bound for good, so a remembered answer can be wrong only by a removal or an older plan. Both are worth one round trip, so
the node always asks, and falls back after 0.5 s or at once if the connection is refused. It forgets an image that an origin says is
removed or that all say is unknown; otherwise the next outage would bring it back. The weakness: an origin that takes over 0.5 s to
compile a plan leaves such a host with its older plan, or none.

## Warming on publish

The rule compares the image's time of publishing with this host's first attach of its parent. Without the comparison, booting an
old image to bisect a bug would warm its descendants. It relies on the two machines' clocks agreeing to within the time between
those events, and an error costs only a missed or a needless warming.

## Garbage collection

The guess was that a heap that starts almost empty and takes in hundreds of megabytes would spend much of its CPU collecting. Two
`qemu-img bench` clients each read the same 720 MB at once, and the node received 540 to 690 MB with read-ahead and background fill:

| Policy | Collections | CPU seconds | Peak resident MB |
|---|---|---|---|
| Go's default | 33, 39, 39 | 8.0, 8.3, 8.7 | 126, 128, 126 |
| `GOGC=off GOMEMLIMIT=128MiB` | 25, 25, 25 | 7.9, 8.4, 8.2 | 134, 131, 134 |
| Paced (`internal/platform/goruntime`) | 25, 26, 25 | 8.1, 8.4, 7.7 | 131, 132, 134 |

The guess was mostly wrong: the CPU times differ by less than the noise. A profile put the time in system calls (26%), zstd (20%),
copying (10%), AES-GCM (10%) and SHA-256 (7%).

The pacing stays for its limit. It allows 64 MiB of garbage, within a limit of 256 MB less the binary and the 96 MiB of decoded
blocks that lie outside Go's heap. A `qemu-img compare` of the whole image peaked at 230 MB. A fixed limit is simpler, but a large
cache's table could outgrow it and leave the collector running without pause, so the limit rises with the live heap.
