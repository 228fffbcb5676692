# Skimming a release, and sending it once

After [next-release.md](next-release.md), publishing was still two thirds of the farm's daily wait. A next release took 0.61 of efbb8a3's
time on 8 cores, where the aim was 0.5, and 0.63 between machines, where it was 0.4. The first was short of processor time, and the second of link.

## Results

`taskset -c 0-7 bench/publish.sh 8GB` on an idle machine, as the median and range of three alternating runs, at 2178d1e.

| Release | efbb8a3, s | Now | Ratio | Aim | CPU-s | Measured floor, s |
|---|---|---|---|---|---|---|
| First | 23.8 (21.9–25.7) | 13.7 (13.5–14.3) | 0.58 | 0.6 | 187 to 108 | 10.4 (10.1–11.2) |
| Next | 3.08 (3.05–3.27) | 1.51 (1.50–1.56) | 0.49 | 0.5 | 21.3 to 10.9 | 0.96 (0.95–1.10) |

**Both aims are met, but by less than the machines vary.** An earlier set, which lacked only the quicker reserve and others' changes to the
origin, gave 15.4 s against 24.0 (0.64) and 1.62 against 3.12 (0.52). Both releases store 0.4 to 0.5% fewer bytes than efbb8a3's, as before.

The floor is one process on the same cores and file. It reads, marks and hashes everything, encodes and names what is new, and twice
hashes and decodes that. It has no lookups, TLS or writing. Reading and hashing alone took 0.51 s, or 3.9 CPU-s.

30 GB went from a file in memory to two origins, each on an 8-core machine of its own, in six alternating pairs. Both builds met the same
stores, in the page cache, on origins that had just started. The machines were joined by tunnels whose speed wandered.

| Next release | Runs, s | Median | Publisher's CPU-s | It sent |
|---|---|---|---|---|
| efbb8a3 | 26.8, 21.2, 20.9, 21.1, 27.3, 21.3 | 21.3 | 63 | 1.3 GB |
| 2178d1e | 9.1, 7.3, 9.6, 7.2, 7.4, 7.1 | 7.3 | 28 | 631 MB |
| 3eb0f9a, before this work | 21.7 | | 37 | 1.3 GB |
| Now, without the relay | 15.6 | | 31 | 1.3 GB |

That is 0.34, against an aim of 0.4. The first three pairs alone gave 0.43, and a later run with timing prints took 9.9 s. Plain TCP, passed on in the same way, carried
81, 100 and 110 MB/s before, between and after the runs, which makes a floor of 5.7 to 7.8 s. Sent straight to both origins, it carried 96 to 185 in all.
**These links were slow, which favours the relay.** On a fast one the publisher's 28 CPU-s would need at least 3.5 s. That was not measured.

A first release of 30 GB took 161 s in one run, or 77 MB/s just after plain TCP had carried 81. So it still runs at the link's speed,
and sends 12 GB in place of 25.

## Hashing in the cache

A 2 MiB segment was copied out of the page cache and marked, and was hashed only after its cutting, often by another core. By then it had left
the cache. These are two runs of a small program over 8 GB, on six cores of a busy machine.

| Design | CPU-s |
|---|---|
| Read 2 MB into one of several buffers, and then hash it | 4.1, 4.4 |
| Read and hash it 240 KiB at a time, and keep it | 3.8, 4.1 |
| **Read and hash 120 KiB at a time, in one small buffer** | 3.0, 3.4, of which reading is 1.2 |
| `mmap`, populated 2 MB at a time | 4.7, 5.1 |

The gain comes from not keeping the bytes. So a *skimmed* segment keeps only marks and hashes, and the 5% that is new is read again. Cuts depend on all that
comes before, so the segment guesses that a piece starts where it does. The guessed cuts soon fall in with the true ones, which one
goroutine still makes from the marks, and the few pieces before that are read again too. The digest is the same as before.

A piece that is read again is hashed again. Otherwise a file that changed in between could make a local store record the wrong content for it.

Since waiting now costs no memory, 1 GB can wait for the origins' answers, in place of 64 MB. That matters on a busy link, where answers queue behind pieces,
and at the start, while the origins sort their hints. Segments of 16 MiB also mean an eighth of the hand-overs.

A first release would be read and hashed twice, so segments are *held*, as before, whenever most of the image so far was new. Pipes cannot be read again, and
qcow2 may have to be decompressed, so those are always held, and gain only from the sections below. A pipe took 5.5 to 5.7 s against 5.3 to 6.4 (8 GB, busy, three runs).

By itself, skimming took the next release from 3.8 to 3.1 s on six busy cores, and on eight idle ones to 0.575 of efbb8a3's time. From a cold disk, 3 GB took 1.6 to 2.3 s
against 2.6 to 3.8 (busy, three runs, with the next section's changes).

## The origins' lookups

Searching the sorted tables was 15% of an origin's time, nearly all of it waiting for memory. Now 64 searches guess in step, so their waits overlap.
Neighbouring rows are read together, and tables are sorted by dealing them into piles. The lists' JSON is the same, but a quicker library, already in use, reads it.
Together these took the two origins from about 5.1 to 4.2 CPU-s on a busy machine, and finding from 23% of their profile to 13%. They were not timed apart.

## Sending once

The publisher sent every new piece to every origin. Now a batch that all lack goes to whichever origin's stream is free, and that origin copies the stream to the others.

| Behind a link of 1 Gb/s, on six busy cores; three runs | 3eb0f9a, s | Now, without the relay | Now |
|---|---|---|---|
| Next release, 8 GB | 4.0–4.6 | 3.3 | 2.2–2.8 |
| First release, 1.5 GB | 10.7–10.8 | | 5.7–5.8 |

Where the link is no limit, the relay costs about 2% more processor time in all. The origins' own links carry the other copies.

- Every origin still hashes and decodes every piece. The relay answers only when all have synced and their tallies agree, and each origin checks the whole image before it lists it.
- It is used only when the command needs every origin, since they must then reach each other anyway. With `--min-origins` the publisher sends each copy, and so it does
  for a piece that some origin has. A failure binds no name, and a repeat goes on from what each origin kept.
- The relay takes its peers from the catalogue, and never from its caller. It also decides which hosts may hear of the upload, since a peer cannot see that the caller was a contributor.

A chain through one origin would be a little simpler, but would run at the speed of one link, where this uses both. It was not built.

**`publish --warm` still keeps up.** At b43e2f2, a wholly new image of 4 GiB took 19.7, 18.6 and 20.8 s with it, in turn with 20.2, 20.0 and 18.7 s without.
By the medians that is 0.99, against an aim of 1.15, and the worst pair gave 1.11. The 40 hosts had a 4-core machine each, in racks of 20, and the two origins and the publisher had 8 cores each.
The file was in memory, and stores and caches were empty each time. The publisher sent 1.8 GB at about 90 MB/s, where plain TCP, passed on in the same way, carried 100 before the runs and 102 after.
So these tunnels still set the pace, and a faster link has not been tried.

## What did not pay

| Design | Result |
|---|---|
| Joining TLS records into writes of 256 KiB | 1.5% of an origin's profile, and nothing in wall time. Dropped |
| More Go threads than workers, so that system calls keep theirs | 1.53 to 1.72 s against 1.61 to 1.69 (idle, four runs) |
| A larger heap for the origins | None in the same runs |
| Letting a peer take the relay's word for a piece's content | Not built. By the profile it would save a tenth of a first release, but one faulty origin could then spoil both stores |
| Walking the index in parallel at the end | Not built. All that follows the last piece is 0.08 s of 1.5, and 0.4 s for 30 GB |

Two small things stayed. Only as many goroutines skim or compress as there are cores, which saved about 4% of the publisher's time on a busy machine. The reserve
is filled from a quicker generator, since the kernel's was 6% of an origin's profile in a first release of 1.5 GB, and the publish waits for it.
