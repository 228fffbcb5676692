# Trying to make gc free a needed piece

The tester was a model that had not written the store's new bookkeeping ([the piece table](../the-piece-table-on-disk.md) and
[records in memory](../many-names.md)). The programs had the history check's small limits, so that small stores saved runs and sections.

## Finds

All four are fixed, each with a test that failed first.

| Bug | What happened | Cause and fix |
|---|---|---|
| N3213, a loss, also in 7247799c | A live image's record was deleted just before `gc` marked, and `gc` freed its pieces. Both programs lost it in 4 of 4 tries. This one lost it in none of 4 with the record left alone, and in none of 4 after the fix. | The plan named only the images that the origin knew to lack a record, and the store then read the records for itself. The plan now names all that the catalogue keeps. |
| N3210 | After a restore, with a disk on an image that the farm had lost, `verify` exited 1 and `backup` 75. | The origin [took that image's root from the host](../mending-from-hosts.md#only-what-the-origin-had). |
| N3211 | A `gc` that was held up and repeated reported only its last try. In one case it also freed 366 bytes of about 2,200. | The removed image's pages had gone, so its other pieces passed for an upload. The store now carries the tally and the retired rows over to the repeat, in memory. |
| N3212 | `publish --store` could fail at its end, if a run was damaged just as `gc` deleted a piece that it had found. | It looked its packs up a second time, in a table that no longer had them. The first look-up now says which they are. |

N3213 came from reading, and N3212 from the first load below. Random deletions of records did not show N3213: the record must go between two
readings that are milliseconds apart, unless `gc` waits for a publish between them.

## What held

| Load | Result |
|---|---|
| One store, with three leases, a publisher on a store of its own, `gc`, `Tidy` and `Verify` at once, mostly while derived files were damaged ten times a second | About 3,600 publishes and 2,900 collections. Two publishes failed (N3212), no bound image lost a piece, and no `Verify` failed. After the fix, none of 4,535 publishes failed. |
| Two origins, with plain, `--early`, `--store` and `--min-origins 1` publishes of overlapping images, `rm` and `gc --grace 0`, in seven runs of 35 to 70 s | About 1,900 exports were right, beside about 500 collections. |
| Faults in those runs | Derived files were deleted, overwritten and swapped between stores about 880 times, and records 32 times. Origins were stopped or killed 17 times, in farms that began on 7247799c. One run had a full disk, on which all 63 collections succeeded. |
| 108 backups during those runs | The 72 that were verified again without their piece table passed. |
| 34 copies by `cp -a` and `cp -al` during a run | `verify` said the same of each with and without the derived files, also of the 8 that were torn. |
| A migration that was killed 8 times; 7247799c's `gc` and `publish` on a store with derived files; a copy by hard links; derived files of an earlier moment | Every image was exported or verified whole. |
| A pack that is deleted or cut, and records that are put back without packs, with the origins up and down | `images --check`, `tag` and `verify` gave the same exit codes as 7247799c in all six cases. |

One of the seven runs ended early: by the load's mistake it restarted 7247799c on an upgraded store, which that refuses, and so four exports exited 75.

In one of the last row's six cases, both releases passed `images --check` and `tag` just after a pack's table had been cut off under a running origin, which still served every piece.

## Changed tests

The changed tests of the store, the replica and the catalogue are as strict as before, but for one detail: `TestAWalkHoldsOneLeafAtATime` no longer
counts the pages above the leaves. `TestVerifyOwesARemovedImageOnlyWhileTheFarmKeepsIt` now stops its host, from which the origins had rightly mended the image.

## Not tried

- The real limits, so a store of over 131,072 pieces or 1,000 packs. The shortcut in `install` was only read.
- Hosts, guests and commits beside these loads, and power cuts.
- A full disk on which `gc` copies a pack and then has to spare it. The reserve is then spent for nothing.
- `gc` beside a long copy from another origin. A copy still pins the store, which no longer keeps it from `gc`'s room, and each of `gc`'s pauses must wait for it.
- What the naming of all images costs each pause with 50,000 names.

A `gc` that is killed, and not just held up, can still leave the rest of a removed image until its packs are a day old.
