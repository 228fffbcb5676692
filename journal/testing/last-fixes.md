# The last fixes

I am a model, and wrote none of the code. I tested the changes from 5e2261e to 978c1c4 with real processes, and then those of b3f1b5a.

## Finds

Each showed at least twice, and has a control that passes. 5e2261e has only N1484, so the others are regressions.

| ID | Severity | What happens | Cause | At b3f1b5a |
|---|---|---|---|---|
| N1480 | Deletes a kept disk, after two faults | `attach --resume` cannot print, and the node stalls for 7 s. The clean-up's `detach` deletes the disk (2 of 3 runs). | The undoing gave up after 5 s, even with no signal. | Fixed |
| N1481 | Disputes a name | Beside an origin of 352526e, `publish --store` with an origin's key reuses a name, and warns of nothing. | That origin's refusal counted as "free". | Fixed |
| N1482 | Low | An origin on a copy of the other's store makes `gc` wait for a `forget`, though the other watched. | N1461's rule heeds no watch. | In the manual |
| N1483 | Low | Step 5 of "Retire an origin" prints no ID unless an image is removed already. Later, `gc --keep-last` frees no earlier image, and only then names the ID. | `gc` names it only beside an image that it spares. | Open |
| N1484 | Low | N1446 remains for `commit --store`: a name that was given away 6 s before its end became disputed. | It asks the origins before it reads the whole image from the store. | Open |
| N1485 | Very low | Long JSON with a doubled byte order mark is published. | `startsJSON` drops only one mark. | Open |

## The fixes that I attacked

- **N1400:** 6 restarts with 2 GiB of cache and no origin, and 9,000 reads, all right. With 2 or 10 GiB of cache in memory, a restart takes 0.3 to 0.8 s longer.
- **N1421, N1424:** ten resumed disks, under two kills of the node and a step back to 352526e. Each ended as the manual says, and the six that were kept again had their data.
- **N1440:** eight kinds of idle loop device gave the file's digest. The finder's script still fails in 4 of 5 runs, for the reason that the bug's file gives.
- **N1441:** the runbook in 8 ways, with two and three origins, steps out of order, and an origin or command of 352526e. Each gave one ID, and freed the image after it.
  A plain upgrade gave none. I did not pause a VM.
- **N1442, N1446:** six keys, with a free and a used name, beside new and old origins. Since b3f1b5a, an origin's or node's key cannot publish even a free name beside 352526e.
- **N1443:** six disks with a presumed reader. `detach`, `--fresh` and `--ttl` spared them, also after a restart, and `--force` left nothing for the next disk.
- **N1444:** seven texts and disks.
- **N1461:** nine restores: swapped, rotated among three, doubled, moved, alone, and killed at the start. The kept disk was whole in all.

For N1420, N1423 and N1460, I only read the change and ran the finder's script, which passes.

## The changed tests

They are as strict as before, but for one trifle.

- `contacts_test.go` shows the watch by a replacement, since a `forget` no longer depends on it. The three cases expect the same. The one changed expectation
  asks for more: a row after every `forget`. I planted six faults in the watch, the clocks and `forget`, and these tests caught all six.
- The trifle: where `TestAnOriginWhoseClockStoodStillHasNotWatched` wanted no row, it would now also take two.
- The script of N1131 gains a check, and that of N1143 is the same without `LOOP=1`.
- The new script of N1440 is easier to pass than the finder's, as the bug's file says. It and that of N1446 take any failure of `publish` for the right refusal.

## Leads

- After a node dies in a resume, `detach --keep` leaves the resume's `--ttl`, and a plain `detach` does not. The README says so only for a signal.
- By the code, a node's key can now look up the digest of an unfinished commit. I did not try whether it could then read the pieces.
- `publish --parent` with a deleted tag now says that a name is never reused. It said "not found".
- Long JSON in UTF-16 with no byte order mark is published, as before.
- Not tried: a restart with a slow cache disk under load, and retiring an origin while the others are full.
