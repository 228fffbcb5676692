# X103: a change is lost if every copy is rolled back

0.7.0 closes what this entry leaves open, as far as any program can see it: see [copied-logs](../copied-logs.md).

## Who found it

The log's design named it.

## How it showed

After a restore of every member, old tags were confirmed until a host or a member that knew better called.

## Cause

No running machine has the change, and nothing told the restore from a restart.

## Fix

`backup` writes its time into the copy's `log.json`. A member with that mark refuses tags, changes and sweeps, as for lost history. A member that
takes a marked log takes the mark in the same write, so an emptied one never confirms what the restored one would not. The mark ends with
`forget --lost-history`, or when a member with an unmarked log shows all that the backup had committed. So one member that is restored beside
sound ones just catches up.

A copy that survives anywhere is not overwritten ([X109](X109-newer-copy-is-overwritten.md)), and `forget --force` does not split origins that it
can see ([X191](X191-forget-splits-farm.md)).

## What stays open

A snapshot, a `cp` and a backup by 0.5.0 have no mark. A farm that was merely stopped at that moment has the same disks and messages, and must give
its tags. A member on such a copy also vouches for a backup that is no newer. The manual has the operator accept the loss after every restore.

## Test

`fixed/x103-restored-backup-gives-old-tag.sh` failed without the fix. `fixed/x103-one-restored-member-catches-up.sh` checks that a sound farm is not
stopped. `x103-unseen-restore-gives-old-tag.sh` shows the rest.

## Cost

Every whole restore needs `forget --lost-history`, even from the backup of a farm that has not changed since. Members' reports have one more field.

## Tried and dropped

Both were dropped by argument.

- Putting lost history into the copy's catalogue. A member whose log is as long as its sound peers' keeps its own, and would then apply entries
  differently from them.
- Having the origin that finds `backup.json` propose the loss. An emptied member could confirm a tag before that entry, or restart and then pass
  for a sound one.
