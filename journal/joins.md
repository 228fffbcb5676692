# What a join costs a warm host

When a host joined a rack, every other host's share changed, and each made a whole pass over its placed images. For each piece of 80 GB
that was an entry in a map and a look-up in the cache, and five more look-ups for each piece of the share: 2 to 5 processor seconds.

| Option | Verdict |
|---|---|
| Keep each image's pieces by slot | Not built. It takes 50 MB for each image, or 10 MB for the keys alone. |
| Keep the leaves by slot | Not built. A leaf has 500 pieces and a row 1,024 slots, so two leaves in five have any given slot. |
| Walk the index, and touch the cache only for the pieces that change hands | Chosen. |

The watch on the old share says exactly whether the host still has it. If so, the host fetches what it gains, and changes the watch in
place. The room that shares take is only bounded from above. Any doubt, such as a lost piece, a drain or a bound that does not fit, leads
to a pass as before.

These are a warm host's processor seconds in the 12 s after each of four joins, from one host to five (`bench/year -only join`). They
include about 0.05 for being idle. The builds ran beside each other on four busy cores.

| | |
|---|---|
| 0.6.0 | 2.74, 2.45, 3.29, 3.08; and 3.54, 2.68, 2.20, 1.66 |
| Only the pieces that change hands (76a9cf2b), two joins | 0.54, 0.43; and 0.50, 0.39 |
| And no leaf is read if the share only shrinks (ead6edec) | 0.15, 0.36, 0.50, 0.48 |
| And the share is not copied for each key (26a534a1) | 0.09, 0.37, 0.11, 0.32; and 0.11, 0.40, 0.37, 0.36; and 0.11, 0.11, 0.11, 0.19 |

So the mean is 0.22 against 2.7, a twelfth, and a join that gives the host a new slot still costs a seventh or an eighth. One run with
ead6edec also took 2.25 s with no join, just after its warming, and I did not find why. I had expected a join only to take slots away.
In 200 random racks of each size that held for 100% of hosts at 2, 42% at 5, 40% at 10 and 71% at 20.

The price is that a join no longer refills what the cache has evicted of an image beyond the host's share. A new image still does.
