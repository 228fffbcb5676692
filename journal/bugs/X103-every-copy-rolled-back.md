# X103: a change is lost if every copy is rolled back (open)

## Who found it

The log's design named it.

## How it showed

After a restore of every member, old tags are confirmed until a host or a member that knows better calls.

## Cause

No running machine has the change.

## Why it stays

A farm that was merely stopped at the moment of the backup has the same disks and messages, and must give its tags. Marking `backup`'s copies was weighed, but a snapshot or `cp` has no mark. The manual now has the operator accept the loss after every restore.

What could be fixed is: a copy that survives anywhere is no longer overwritten ([X109](X109-newer-copy-is-overwritten.md)), and `forget --force` no longer splits origins that it can see ([X191](X191-forget-splits-farm.md)).

## Test

`x103-unseen-restore-gives-old-tag.sh` shows it.
