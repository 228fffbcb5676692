# Origins that agree without a leader

[One catalogue](catalogue.md) later replaced the claims, witnesses and holds below.

## The problem

A name is bound to one digest for good, a removed name never returns, and `gc` spares what a VM stands on. There are
usually two origins, either may come back with an empty or old disk, and they may be started with no word of each
other. Two cannot form a majority, so consensus would stop attaches whenever one is down.

Records and tombstones only accumulate, so copying them in any order converges. What needs agreement is small: binding
a name, and freeing bytes. Those two require every origin. Attaches require one.

## Binding

Considered, not built: binding on the origins in a fixed order fails if publishers list different origins, or the
first has an empty disk. A durable reservation leaves a name stuck after a publisher dies.

Chosen: an origin claims the name in memory, reads every peer's claims and records, and binds only if it saw no rival.
Of two racers at least one sees the other; if both back off, the publishers retry after a random pause. A crash loses
the claim together with the binding that it covered. `TestRacingPublishersLeaveOneImage` runs 25 three-way races.

## An old disk

An origin cannot tell a restart from a restored backup. Refusing attaches until it has reached every peer is the
strict answer, but then one dead origin and a reboot of the other stop the farm. Serving whatever it has brings removed
names back.

The hosts are witnesses. The number of tombstones never falls, so each host sends the highest that it has seen. An
origin that has not reached its peers and has fewer refuses; one with as many serves. That costs one integer, where
sending hosts the removed names would grow for ever. It fails only if the disk is old, all peers are unreachable and
no witness has checked in. The first version missed the moment before the witnesses reconnect: on two cores, the test's
new host got the removed name in two runs of five. An origin that awaits a peer now holds lookups for its first 2 s.

## Holds

A report of VMs once a second is not enough: a host can die between the lookup and its first report. So the lookup
writes the hold, and then reads the tombstone again; `gc` reads the tombstones and then the holds, of every origin. One
of the two sees the other.

Ending a hold has the opposite race: a report made before an attach can arrive after its lookup. A grace period would
be wrong on a hung disk, and would keep `gc` from freeing an image just detached. Instead lookups are numbered, and a
report says which it covers.

The first version refused to start on a damaged `holds.json`, and had no checksum. The end-to-end test damaged a store,
repaired it, and found the origin still down. The file is now set aside, and only `gc` waits.

## Moving pieces

The first plan for `publish --to` was to publish into a scratch store and send what the origin listed as missing. That
needs the compressed image's size in scratch space, and sends nothing until compression ends. Pieces are now offered
in batches as they are cut. A publisher holds a lease that keeps `gc` from its pieces, because it relies on pieces that may belong
only to a removed image.

Single runs on a shared 32-core machine under heavy load, with stores in memory and a 4 GiB image of 3.3 GB of data:

| | Time | Sent to two origins |
|---|---|---|
| `publish --store` | 5.0 s | |
| `publish --to`, first release | 6.8 s | 2.7 GB |
| `publish --to`, the release rebuilt | 4.8 s | 359 MB |

The rebuilt release still cost the publisher 107 CPU-seconds, as much as the first: a piece's name is the hash of its
compressed bytes, so it had to be compressed to ask for it. The publisher now asks first by plain hash, 2 MiB at a time. The
packs' hint (XXH3) is not collision-proof, so each origin decodes the piece and compares SHA-256. Single runs with real
Debian images (3.3 GB of data), the publisher on 8 cores, on the same shared machine:

| | Time | Publisher's CPU | Each origin's CPU |
|---|---|---|---|
| First release, compress and then offer | 7.4 s | 57 s | 14 s |
| First release, **ask first** | 8.0 s | 60 s | 15 s |
| Rebuilt release, compress and then offer | 5.8 s | 44 s | 2 s |
| Rebuilt release, **ask first** | 2.4 s | 13 s | 10 s |

The digests were the same. Work moves to the origins, so they give it at most half of their cores.

Copying between origins, with `go test ./internal/origin -run - -bench CatchUp -benchtime 1x` (1 GiB, CPU of both
sides, three alternating runs under a load of about 50):

| | MB/s | CPU-seconds |
|---|---|---|
| One request for each piece, 32 at once: 534fd5a, "Publish to origins, copy between them, and add images, rm, gc, verify and forget" | 140, 128, 157 | 36, 34, 33 |
| **A stream for each batch**: 1acba63, "Copy pieces between origins in streams" | 192, 203, 196 | 14, 13, 14 |

The first was less code, but its profile was led by system calls for HTTP/2's small frames.
