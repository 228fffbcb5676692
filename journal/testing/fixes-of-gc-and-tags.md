# The fixes of gc and tags in 0.6.0

A model that had not written these fixes read them, and tried them on the real programs: together, after failures, and beside 0.5.0. It then mended its finds. Each has a file in [bugs](../bugs).

## Finds

| ID | Promise | What happened | In 0.5.0 | State |
|---|---|---|---|---|
| N1780 | 6 | A standalone run that began before the origins' upgrade lost its image to `gc` after it. | Yes, as X114 | Fixed |
| N1781 | 6 | A run lost its image after a `gc` under the old rules and a restart. | Yes, as X114 | Fixed |
| N1782 | 6 | One origin moved a `--warm` tag, though a host of the other had failed. | Yes, as X125 | Fixed |
| N1783 | 6 | Each `warm --farm` put off a promised tag. | No | Fixed |
| N1784 | 7 | A void promise made a repeated `tag --if` exit 1. | No | Fixed |
| N1785 | | A silent origin delayed each export and standalone run by 2 to 12 s. | No | Fixed |
| N1786 | | A rollback that was settled with `--if` barred the next plain one. | No | Fixed |
| N1787 | | Origins warmed failed releases for ever, and churned every cache. | No | Fixed |
| N1788 | 6 | After a restore from before a host joined, `gc` gives that host's image no grace. Run `forget --lost-history` after every restore. | Yes | Open |

A `publish --warm` of 0.5.0 tells nobody of its tags, so `gc --keep-last` can still remove its release (N1523). The changelog says to upgrade those machines.

## What held

Two pipelines published for 200 s, with a random choice of `--early`, `--warm` and `--base`. Each publish was first killed within 250 ms, if it still ran, and then repeated. A quarter were rolled back, and each tag was
exported and compared. `gc --keep-last 1 --keep-tagged 1 --grace 0` ran every second, and origins were killed.

| Farm | Commands | Right exports | Rollbacks | Failures |
|---|---|---|---|---|
| 0.6.0 | 0.6.0 | 457 | 101 | None |
| 0.6.0 | A third from 0.5.0 | 358 | 103 | 6 releases with `--warm` were removed (N1523) |
| Upgraded during the run | A third from 0.5.0 | 321 | 73 | At least 15, likewise |

These held once each:

- A hold outlasted its client's pause, restarts, and the replacement of both origins by empty ones. Finished and interrupted readers left none behind.
- Early publishes that died on 0.5.0 were finished after the upgrade, with their tags.
- A host of 0.5.0 that attached without a majority kept its image through two kills of the origin, and stayed forgotten afterwards.
- Fourteen publishes at once moved one tag, as files, repeats and pipes.
- `gc` kept the order of images from `publish --store` across the upgrade.

## The replaced tests

| Test | Verdict |
|---|---|
| `TestASilentHostKeepsItsImagesUntilForgotten` | Sound. It wants the image held, and freed without the grace. |
| The two `TestOriginsFinish…BrokeOff…` tests, `TestATagIsAttachedWhileItsPublishEnds` | Sound. The old ones wanted success, or a moved tag, with no record on any origin. |
| `TestAPublishMovesAllItsTagsInOneEntryOrNone` | Sound. Both moves must still come from one entry. |
| `TestRotOnEveryOriginKeepsAnImageFromBeingSafe`, and the history's scenes and plants | Sound. `TestRotOnEveryOriginSpendsNoName` covers the plain publish. |
| `TestTheCheckFailsWhileAHostLacksAnOrigin` | Sound. It repeats only a listing that had no answer. |
| `TestOriginsPullEveryPieceFromAnEarlyPublisher` | Sound, since an upload may drop a slow origin that it can spare. It no longer covers such an upload. |

No fix is faked. Two promises changed against the user. In promise 7, an interrupted publish now yields to any later publish, even a repeat of an older image. Promise 6 now excepts a host
whose origins were all restored, which 0.5.0 did not say, and did not keep.

## Leads

- `tags` and `images` show no promised move, though `gc` says "it has a tag", and an error sends the operator to `tags`.
- `gc` can remove the `--base` of a safe release that waits for warm hosts. The repeat of that publish then exits 1.
- An interrupted plain rollback that nobody repeats bars the next plain one, however much later. Its error gives the `--if` to add.
- Failed releases with different tags are all still warmed again every ten minutes.
