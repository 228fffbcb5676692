# Labels, `inspect`, and tags that go back

A farm with a dozen releases a day had only names to tell its images apart. Nothing said who had published one, or what removing it would free. A rollback meant reading a tag's
history, and a slow pipeline's `tag` could move `latest` backward. All times here are from 8 cores of a virtual machine, with a warm page cache.

## Where labels live

The obvious place is the image's record, but every host is sent the newest 128 records. At the limit of 4 kB, that would be 0.5 MB for each host, and 0.5 GB for 1,000 hosts after
each origin's restart. Records also stay in the catalogue for good.

So the catalogue keeps *provenance* in a map of its own, and drops it when the image is removed. Its lookups give bare records, and only stores and operators get the rest. A store's record
file has it, because `publish --store` has no other way to the log, and because a farm that is founded again from its stores should keep its labels. The fields are optional, so no stored format changes its version.

The first publish's labels stand. Refusing a repeat with other labels would fail a retried job whose build number has changed, and that repeat is also the repair. Replacing them would need
records that change in place. So a repeat warns.

Control characters are refused, since a stray carriage return would otherwise make a label that no filter matches. The first version also checked for valid UTF-8, and a test showed that this never fired:
the flag parser had already replaced the bad bytes with U+FFFD. That character is now refused too.

## The source checksum

Only a checksum that the user has given is recorded. SHA-256 is serial and covers holes too, while a publish uses every core and skips them. These are runs of `publish --store` on a raw file of 8 GiB,
with 1 GiB of data that the store already had:

| | Milliseconds |
|---|---|
| Before labels, and before [yielding to `gc`](bugs/X24-stalled-publish-starves-gc.md) | 221, 198, 216 |
| With both, and `--label` | 209, 210, 208 |
| With `--sha256`, which is what hashing every source would cost | 5,254, 5,196, 5,199 |

Three other designs were weighed and not built. Hashing after the name is bootable would still delay the tag and the exit. Keeping a background hash only if it ends in time would make the field come and go by chance.
A parallel hash matches nothing that a user has, and the digest already is one.

## Sizes

The unshared size changes with every publish and removal, so it is worked out on demand, from the indexes. An origin lists the image's pieces, and then walks the other images on half of its cores, entering each index page once. Reference
counts would answer at once, but would cost every publish a walk, and every piece some memory, for a command that is rare.

| Store of one origin | `images`, ms | `inspect`, ms |
|---|---|---|
| 1 image of 60 MB | 16, 14, 13 | 15, 16, 17 |
| 1,000 of 60 MB, with 3 labels each | 76, 75, 69 | 112, 120, 119 |
| The same with 32 labels, of nearly 4 kB | 179, 230, 177 | 200, 207, 242 |
| 1 of 30 GB | 17, 18, 18 | 228, 189, 229 |
| 100 of 30 GB | 22, 22, 20 | 686, 674, 659 |
| 1,000 of 8 GB | 71, 81, 80 | 1,191, 1,085, 811 |
| 30 of 30 GB that share almost no index page | 14, 15, 16 | 1,321, 1,292, 1,061 |

The stores were generated. Their indexes have the real size, but their pieces have 9 bytes, which neither command reads. Each release replaces 4% of the last in runs of 15 MB, or of 120 kB in the last row, or 3% in runs of 1 MB for the small images.
The last row is the worst case, at about 35 ms for each other image, so 1,000 such images would take about 35 s by estimate. Filters run in the command. `--label` added about 25 ms with full labels, and little otherwise.

An idle origin reads all of its records every second. With 1,000 images that took 7% of a core, and 13% with full labels, beside 1% with one image.

## Undoing once

The log gives a repeated ID its first outcome, but that covers only one process's retries. Every other command is settled by running it again, and a plain `--back` that is run again would undo a second move.

| What a second `--back` does | Verdict |
|---|---|
| Undoes the undoing, as `cd -` does | A retry, or a second person on call, puts the bad release back. |
| Goes a further step back | A retry goes one release too far. |
| Nothing, and says how to go further | Chosen. `--back --if CURRENT` goes further, and is safe to repeat too. |

`--if` likewise succeeds if the tag came to the new image from the old one, since a command must not say "failed" of a change that it has made.

A command that finds that the tag has moved since it began normally begins again with a new ID. For `--back` that would undo a release which its operator never saw, so it is refused. If a publish comes between
two runs of a plain `--back`, the second looks like a new rollback, so [the first acknowledges its result](bugs/X119-repeated-back-undoes-release.md).

In the catalogue's simulation, pipelines now read the tag, wait, and move it on a condition or back. Half of them run twice. Each member's applying of such an entry is checked, so lost answers count too.
The 24 seeds of CI check 1,803 undoings, 488 conditions that are met, 1,866 that fail and 967 repeats, counted once for each member that applies them. Three planted bugs each failed it: ignoring the condition, not recognising a
repeated `--back`, and going back onto a release that was rolled back. A fourth, which ignored the IDs of tag commands, passed, since the check of when a command began stops the same repeats.

## The origin is no smaller

These features added 217 lines to `internal/origin`. A search for what the log had made needless found nothing unused but a few lines that only tests call. The only code for an older program is about 55 lines that
[confirm a tag during an upgrade](one-log.md), without which no guest could start by tag until the last origin was upgraded. A host's trail and machine checks overlap with the trash, but protect a copied host for longer than its week.
So nothing was deleted. The council and the client library could move out of the folder, but that would change only the count.
