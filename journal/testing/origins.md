# Testing the fixes to origins

A model tested commit 9d9d585 as separate processes. Each find has a script, and passes with its trigger left out.

## Finds

"Old" says whether 352526e shows it too. "Later" is the script's result at 1891619 or 72ad93b.

| ID | What goes wrong | Old | Later |
|---|---|---|---|
| N620 | A dead origin leaves `--peers` before its `forget`. Nothing notes the loss, and `gc` frees the image of a disk that only it knew. | Yes | Passes |
| N621 | The same loss, if its empty replacement is restarted before the other origin could call it. | Yes | Passes |
| N622 | `tag` takes an image that has a record and no pieces, which `images` shows as `0/1`. Jobs on the tag get EIO. | Yes | Passes |
| N623 | With one origin's file system dead, `tags` exits 1 and not 75, so the runbook's rollback stops before its `tag`. | Yes | Passes |
| N624 | After a restore from a backup that a `gc` tore, `images --check` and `verify` fail for a freed image until a `forget`. | No | Passes |
| N625 | A lone origin that is restored from a backup frees the image of a stopped host that the backup knows. | Yes | Passes |
| N626 | A `tag` is cancelled during a second of packet loss. The kernel resends its order, which silently undoes a later `tag`. | Yes | Fails |
| N627 | A rotten `contacts.json` passes `verify` and `images --check`, and then hides a lost origin, with the loss of N620. | Yes | Fails |
| N628 | The changelog says that a half-upgraded farm refuses `commit` and `images --check`. It takes those of the old command. | | Not run |

## What held

- 16 random runs on two or three origins that start as 352526e, in which a host attaches through one origin alone and is switched
  off. They had 87 emptied, restored or retired origins, 43 upgraded hosts, 211 runs of `gc`, and 1,203 comparisons of kept disks.
  In the end `gc` freed everything, and each host had one ID. Six more runs at 1891619 added the faults of N620 and N621, and
  lost 26 origins. With an operator who forgets the unknown hosts too soon, the checker failed one run of three.
- Three upgrades under writing guests, from 352526e and efbb8a3, with origins or hosts first. Only `host.json` had the secret.
- `tag`, `untag`, `publish`, `commit` and `attach` beside a frozen or dead disk on either origin. 36 rounds of tags cancelled in a freeze.
- A read through 20 s in which both origins had no descriptors. `images --check` rewrote a rotten catalogue on one origin and on two.
- `gc` beside uploads at 1891619: 780 runs beside 198 publishes and 31 commits that reuse removed pieces, and 78 killed publishes.
- `catalog_chaos.py`, two seeds. `opfuzz.py` gave no verdict: it expects neither the newer refusals nor the row for unknown hosts.

## The simulation's operator

The change is sound, and hides no failure: all 2,000 seeds also pass without it. The row only makes `gc` spare more, so forgetting it
keeps the check of `gc` strict (4,737 images freed, against 4,721 without it and 5,052 at 2217f6d).

| Planted fault | Seeds that fail at 2217f6d | At 9d9d585 |
|---|---|---|
| A horizon is not saved before the answer | 2 | 2 |
| A horizon is one too low | 138 | 112 |
| A merge drops the higher horizon | Some | Some |

But the simulation says nothing of X4, since `loseDisk` and `forgetOrigin` hand the lost hosts to the other origin. It passes with no
row, with no raised horizons, with an heir that gets no horizon, and with `--keep-last` ignoring silent hosts. Unit tests catch those
four. No test of the catalogue, nor the origin's tests of hosts, noticed `Inherit` going on while an origin is silent.

## Leads

- The runbook's "Retire an origin" does not restart the nodes. Until they restart, `attach` of an unknown name exits 75 after 10 s.
- `images` counts an upgraded host twice until every origin has been up.
- From the code: while a `gc` waits, any change may spend a full origin's reserve.
- From the code: a reply that waited through an origin's pause counts as watching the other origin until then.
- From the code: since N622's fix, an origin with a large store may refuse `tag` until its first census reaches that image.
- Not tried: N446, N452 to N454 beyond reading, `gc` beside uploads on a full disk, power cuts, and upgrades from de13a33.
