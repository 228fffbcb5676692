# A copied log is a backup

## The problem

0.6.0 marked only the copies that `backup` made. A farm that was restored from a `cp`, an `rsync` or a tar file took itself for one that had
restarted. It confirmed old tags (X103, and X62 for an origin's lone days), and took changes from keys that had been revoked since. A farm that
did know that it was restored still let those keys read (X129). The entries of those bugs argue that no program can tell a restore from a restart.
That is true of a device's snapshot, but all three scripts used `cp`, which hosts had been noticing for their disks since 0.6.0.

## The design

**The folder has a stamp,** as a disk's has, and both now use `platform/stamp`. A member's stamp is an empty folder that is named for its own time of
birth and a random ID. `log.json` has that ID, and its own time of birth. If either is wrong, the log gets the mark that `backup` gives.

| What was done to the store | Stamp as a file, renamed at start and stop, as on hosts | Births of `log.json` and of the store | **Stamp as a folder, and birth of `log.json`** |
|---|---|---|---|
| `cp -a`, tar | Noticed | Noticed | Noticed |
| `cp -al` to a new folder | Missed | Noticed | Noticed |
| `cp -al` into the emptied folder, as at a mount point | Missed | Missed | Noticed |
| Overwritten in place after a kill | Missed | Noticed | Noticed |
| `mv` of the folder | Passes | Passes | Passes |
| `mv` of its contents | Passes | Taken for a copy | Passes |

The last column is `TestALogCountsAsABackupOnlyIfItIsACopy`. The other two are by argument. The middle one was a prototype's. Renaming the stamp at each
save would also have worked, but a `cp` of a running store would then often fail on a name that had just gone.

**A backup answers only the farm's own key,** which cannot be revoked. The check wraps every route by default, and five are exempt, since they can
end the state or repair it: the log's own calls, a member's identity, its health for other members, revocations, and hosts' check-ins. A host that checks
in is told the roster and no image. A member can take a marked log while it serves, so open links are closed then, requests are cancelled, and each
write of a reply checks again.

The prototype let origins' keys through. They can be revoked too, so here they get no pieces, and an emptied origin fills only once the loss is accepted.
A revoked origin's key can still join the log's own traffic, and so read the catalogue. Without that no member could catch up by itself.

**A minority cannot vouch ([N2730](bugs/N2730-absent-member-vouches-for-backup.md)).** In 0.6.0 any member with an unmarked log ended the mark, if it had all that the backup had. A witness that was
off for the last changes did so too, when both origins were restored beside it. Now the mark stays, and spreads, if the voters that are on a backup or an
empty disk are a majority. This was found by reading, while the mark's rules were being extended. A majority that is on empty disks alone makes a mark of its own
([N2802](bugs/N2802-emptied-majority-takes-stale-log.md)).

## What it deleted

Little code: the host's own reading of stamps became the shared one. The manual loses the difference between `backup` and other copies, and the README
three rows. `alone.go` and the hosts' receipts stay, since they are all that notices a device's snapshot.

## What it costs

- Moving a lone origin's store to another file system now takes `forget --lost-history`. So does moving two of three members' stores at once.
- Until the loss is accepted, guests on hosts with narrower keys get pieces only from caches and other hosts. Their other reads wait, and such a host
  dials the origin about six times a second. A read that had waited for 10 s ended within a second of the acceptance.
- A disk that comes back from before a restore still brings its changes, but in a farm of three the loss must be accepted all the same.
- A save has one more `statx`. [Seats' holders](seats-have-holders.md#what-it-costs) has the timings of both designs.

## What stays unseen

A rollback of every member's device, a copy on or from a file system with no times of birth, and a copy of a store that only 0.6.0 has written. Promise 7
states the rule, and `restores/device-rollback-gives-old-tag` shows it.

## Wrong guesses

- The power-cut journal of the history check writes every file anew after each run. Once stamps went through `vfs`, each restart there would have been a copy, so
  the journal now hides times of birth. The check's old disks therefore stay unseen, and as hard as they were.
- The mark was said to be saved "in the same write" as a log that a member takes. That is two files, and a crash between them left the new state with no mark.
  `state.json` now has the mark too.
- A store that has files of other programs is not closed to other users as a whole, and the stamp counted as one. The script for a store that a group shares showed it.
- A copy whose log is damaged, as when its two files are of different ages, had nothing to put the mark on. It now gets one by its stamp.
- Many tests used `cp` for a snapshot. They now give the copy the stamp of a file system with no times of birth, so each still tests what it did.

## The history check

`TestMovedStoresAndVotes` restores every member from copies, after a move of a tag and a revocation of which no host has heard. The history that has both
lasts until the loss is accepted, so any earlier answer from the copy has no order. No command with the revoked key may succeed at any time.
The planted bugs `trust-copies` and `trust-keys` keep both rules honest.

`go test ./test/history -run MovedStores -moved-program PATH` ran the scenes on 7247799c's program:

| Scene | 7247799c | Now |
|---|---|---|
| Every store is a copy, by `cp -a` in a pair and by `cp -al` with a witness | The old tag was attached, and all six commands with the revoked key exited 0 | Holds |
| Each store of a pair is moved in turn | Holds | Holds |
| An origin is replaced behind a cut, in a pair and beside a dead witness | The old tag was attached after the move | Holds |
