# The core before 0.6.0: a record under faults, and a reading of the catalogue

The tester was a model. It ran the real programs as ten hosts, two origins and a witness, on four cores, each with its own network
and device. It also read the log, the catalogue, `publish`, `commit` and `gc`. Every find came from the reading.

## Finds

- [N2140](../bugs/N2140-refused-commit-into-store-is-shared.md): a refused `commit --store` shares the disk.
- [N2141](../bugs/N2141-conflicting-image-pushes-out-release.md): `gc` removes a release for the image that lost its name.
- [N2142](../bugs/N2142-cut-off-repair-moves-tag.md): a repair that is cut off moves a tag to a lost image.
- [N2143](../bugs/N2143-same-bytes-cannot-repair-commit.md) and [N2145](../bugs/N2145-commit-without-index-cannot-be-repaired.md):
  its own bytes cannot repair a commit.
- [N2144](../bugs/N2144-name-takes-promised-tag.md): a name takes the word of a promised tag.
- N2180, which another tester had just found: after `untag`, `gc` removes what `tag --back` would reach.

## What held

The checker was first given planted faults. It reported wrong bytes, late reads, stale tags, returned names, lost images, lost
advertised pieces and a tag's history that was not linearizable.

Four runs of four minutes then had 392 faults: kills, pauses, cuts, slow links, power losses, and old, empty, full or damaged disks.

| Checked | Count | Result |
|---|---|---|
| Reads, beside 124,292 writes | 436,079 | None wrong, and none over 1.2 s while promise 4 applied |
| Operations on one shared tag | 7,434 | Linearizable |
| Lookups of a pipeline's tag | 1,166 | None stale |
| Publishes left to the origins | 73 | All finished |
| Advertised pieces after a power loss | 59,770 | None lost |

The checker stopped one `publish --warm` after 90 s. A host was failing every 6 s, and each that leaves prolongs the wait by 10 s, as
package `origin` documents. A run of 100 s after the fixes, with 54 faults, broke no promise.

Names that end like the store's own files did no harm. A repeated `commit` gave the same digest after a node's restart, with
another codec, and after its base was removed.

## Leads

- `publish --warm` moves no tag while some host leaves every 10 s, as may happen in a large autoscaled farm.
- Once a `publish --base` is safe and `gc` has removed its base, a repeat exits 1. That could mislead a job whose first try was killed.
- By reading, `publish --store` exits 0 with one copy while another origin is down, and does not say so.
- The manual says that `tag` keeps any unfinished publish from moving the tag. By reading, that starts only once it is bootable.
- Restores, wrong clocks and keys were not covered.
