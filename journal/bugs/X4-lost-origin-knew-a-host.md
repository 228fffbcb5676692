# X4: a lost origin was the only one to know of a disk

## Who found it

It was already known.

## How it showed

A host attached an image through one origin while the other was down, and was then switched off. That origin was forgotten or replaced,
and `gc` freed the image.

## Cause

The other origin had an older horizon for the host, or had never heard of it.

## Fix

When an origin is forgotten, or comes back with an empty or old disk, every known host's horizon rises to the newest image. So it
does after a restart that the other origin did not watch, which may have been onto a backup.

No trace is left of a host that only the lost origin knew, but the other origin can tell that there may have been one. Each store
lists its origin's starts, and the other records the latest, and how many names it has. So it notices a store that lacks that start, or
has started with fewer names. The list names its own file's inode and time of birth, and counts for nothing in a copy, so a restored
store shows too, even that of a farm's only origin. The other origin also knows whether that member could have run unobserved:
whether 5 s ever passed with no exchange and no refused connection, or it has itself restarted since they last met. If so, a loss
adds a row that stands for the unknown hosts, and so does [every `forget`](N1441-forget-on-paused-origin-frees-image.md) of an origin. `gc` spares every image up to then for it, until the operator forgets it. Boots
never wait.

## Why two lone writers could not fix it

- A new host, and a volume's snapshot from the last run that another origin saw, with every name, or any snapshot of a farm's only
  origin. Take two histories: the origin was off since the snapshot, or it served a new host and was rolled back. Every byte on the
  origins' disks and every message is the same in both. `gc` must free the image in the first, so it does in the second.
  Hard links that are put back into the same folder count as a snapshot, and so does a
  backup of the third release. Known hosts are covered since [N625](N625-only-origin-trusts-its-backup.md).
- A forgotten origin that serves a new host unobserved, and then leaves `--peers`. That looks like the runbook's retiring of it.
- A host that first called, attached and went off within those 5 s, or while a firewall made a running origin's port look closed.
- An origin that is emptied before the other has met it with this release.
- The same bytes published anew under a lost name.

## Tests of the first fix, most of which went with it

`TestAHostThatOnlyALostOriginKnewKeepsItsImage`, `TestOnlyAnOriginThatCouldHaveRunUnobservedLeavesUnknownHosts`,
`TestAKnownHostKeepsItsImageThroughABackupThatLooksLikeARestart`, `TestARestoredStoreWithEveryNameIsNoRestart`,
`TestARestoreOfOnlyTheChangedFilesIsNoticed`,
`TestOriginsThatOnlyRestartOrAreAddedHoldNothingBack` and `TestAnImageThatAHostGotFromALostOriginIsSpared`.

## Cost

After an origin is forgotten, or its machine dies and is replaced, `gc` frees no earlier image until one more `forget`. After any origin is
added, replaced, forgotten or restarted unobserved, a host that is down holds back every image up to then.
Moving a store to another disk costs that `forget` too, unless another origin watches.
Each origin writes one small file at its start, after a new host and after a new name, off the paths of reads and publishes.

## Tried

| Option | Verdict |
|---|---|
| Refuse a host until every origin has heard of it | Exact, but no new host could boot while an origin is down |
| Pass a new host on before its first attach returns | A host calls every origin itself, and origins pass it on within 30 ms. It does nothing while the other is away, which is the case that loses data |
| Wait for unknown hosts after every restart that the other origin did not watch | It covers every backup, but each power cut would need a `forget`, and operators would learn to run it blindly |
| A random mark on each disk, in place of the count of names | It notices an empty disk, and no backup |
| Recognise a copied store by its folder's inode number alone | A restore into the same folder keeps it, and a new folder often gets the deleted one's |

## The fix: one log

[The log](../one-log.md) takes every start of an origin for a rollback, and every `forget` of one for a loss. An image that was bound before either stays in the trash for
7 days, in which the host that nobody remembers can call. The lists of starts, the contacts and the row for unknown hosts are gone, and so is its `forget`.

`fixed/x4-restored-origin-alone-knew-host.sh` checks it.

It costs a week of removed images after each restart. A host that only the lost origin knew, and that stays off for longer, loses the image.
