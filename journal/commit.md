# Committing a disk without reading it

Turning a VM's disk into an image meant copying all of it out over NBD and publishing the copy. On a host with a cold cache
that fetches the whole image, to change a few megabytes of it.

## Who does the work

A node's key cannot publish, and giving every host one that can would let any of them rewrite a release. So the command
publishes, and the node only says what differs. Two ways to move the bytes were argued:

- **Stream them over the control socket.** The node could hold the VM still throughout, but it needs a framing of its own, and
  a pipeline in the node so that cold pieces are fetched in parallel.
- **Read them over the disk's NBD socket** (chosen). `publish` already reads ranges in parallel, and an open connection already
  keeps `detach` and expiry away. The price is that a guest could start meanwhile. So the overlay counts the guest's records,
  and the command compares the count before it binds the name. Compaction does not count, or a busy disk could never be committed.

## What is reused

Reusing pieces alone would still fetch and rebuild the whole index, 1,000 pages for 30 GB. Index pages have relative offsets,
so an untouched leaf is reused by name and never fetched: one change to a 30 GB image fetches two pages. A zeroed range is a hole
without being read.

Each changed run is cut on its own, so its last piece may end where a full `publish` would have gone on, and the digests differ.
Matching them would mean reading on until the cuts agree again, and rebuilding neighbouring leaves, for no gain to a guest.

## Measured

`bench/commit.sh 1GiB 10GiB`, one run on three cores of a heavily loaded machine, which the origin and the node shared. The
host's cache was cold.

| Seconds | Untouched | 1,000 scattered writes of 4 KiB | 1 GB in a row |
|---|---|---|---|
| 1 GiB image | 0.06 | 2.5 | 3.9 |
| 10 GiB image | 0.27 | 3.8 | 4.0 |

A scattered write costs a whole piece, so those 4 MB became 63 MB to fetch and compress. The origin still checks that it has
every piece of the new image before it binds the name, which is probably what grows in the first column.
