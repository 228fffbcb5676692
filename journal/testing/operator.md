# Testing origins and the operator's tools

A model tested commit 2217f6d as separate processes. Each find has a script, and passes with its trigger left out. No confirmed
image, tag or disk was lost, and no guest read a wrong byte.

## Finds

"Old" says whether 352526e shows it too, and is empty if that does not apply or is not known.

| ID | What goes wrong | Old |
|---|---|---|
| N440 | After the upgrade, `verify` "repairs" a commit that failed under the third release, and any host can attach it. | |
| N441 | If the first origin's disk hangs, `tag` and `publish` with `--min-origins 1` wait without limit, so nobody can roll back. | Yes |
| N442 | The origins never finish a contributor's publish that was killed after its bind, so `images --check` fails. | Yes |
| N443 | Beside an old origin whose address sorts first, `rm` and `gc --keep-last` are not refused, against the changelog. | |
| N444 | If either origin's file system dies, `tag`, `publish` and `commit` fail in spite of `--min-origins 1`. | Yes |
| N445 | While a log keeps an origin's disk full, each release spends its reserve, until `rm` and `gc` fail. | No |
| N446 | A link typed as `https//user:password@host` is printed whole. | Yes |
| N447 | `verify` reads `catalog.json` through the page cache, and misses rot that loses the tags at the next boot. | Yes |
| N448 | A forgotten origin that returns with the third release shares a failed commit. | |
| N449 | `images --check` passes a host that names a retired origin in place of the new one. Its reads fail at the replacement. | Yes |
| N450 | After a rebuild, one "not found" makes a host forget a name, and it then serves the new farm's bytes under it. | Yes |
| N451 | A waiting `gc` frees the reused pieces of a publish that is killed after its bind. | Yes |
| N452 | On an origin with no inode left, `gc --keep-last` removes names, and then fails on every try. | Yes |
| N453 | A writer that has mapped the image goes unnoticed on a `volatile` overlay, and a torn image is bound. | Yes |
| N454 | If the first origin is full and lacks the latest releases, `gc --keep-last` exits 0 and removes nothing. | |

## What held

- 22 random runs on two or three origins, with 704 faults: 185 power cuts, 146 kills and restarts, 63 replaced origins, 60 partitions,
  57 damaged stores, 48 full disks, 44 pauses and frozen disks, 30 key rotations, and 71 backups of a busy store. They made 2,117
  publishes, 2,557 commits, 1,964 runs of `gc` and 13,491 attaches, and compared 4,292 whole disks.
- 80 power cuts of a lone origin on ext4 and XFS, each straight after `publish --store`, `publish`, `tag`, `rm` or `gc`.
- Four key rotations under 8,481 checked reads, of which the slowest took 0.2 s. The old key was refused each time.
- Four upgrades with running jobs and kept disks, two of them with a power cut of the host. Two upgrades of full origins.
- 24 commands beside a read-only origin, 80 publishes at once, and an origin replaced under its name at another IP address.
- `opfuzz.py` from 352526e, three seeds and 415 steps. Two more seeds stopped at the documented refusal of `rm` in a mixed farm.
- `catalog_chaos.py`, two seeds.

A power cut here is a shutdown of the file system without a flush, so no device reordered or tore a write. The checker of the random
runs has not been tried against a lying build.

## Leads

The changes for N349 and N370 were read, and showed nothing. They were not run. These come from the code:

- `tag` accepts an image whose record is held and whose pieces no origin has.
- Of three origins, the first may refuse `--min-origins` after a restart while one is down, though the third could decide.
- A repeat of a commit that failed under the third release has no `unfinished` stage, so it can fail and still be shared.
- Only `verify` restores the lost record of a commit that succeeded, if no other origin has it.
- A host of the third release that misses a rebuild reports the old farm's removals as the new farm's.
- A retired origin that boots again goes on exchanging facts with origins that no longer list it.
- Not tried: catalogues near their limits, 1,008 disks through an upgrade, and the packages under systemd.
