# X111: a backup of a dead or cut-off origin exits 0

## Who found it

It was known from the manual and the journal, and a model reproduced it.

## How it showed

A tag moved while one origin was cut off. Its backup exited 0, and the restored farm had the old tag.

## Cause

`backup` read only the folder.

## Fix

If the store's log has several members, `backup` first asks them for their revocations, and for the last change as a majority confirms it.
It gives the store 5 s to get those, and exits 75 unless the copy has them. The copy is made even if nobody answers, and stays as
`.incomplete`. `--unconfirmed` skips the question, for a farm that is stopped. A lone origin confirms only what it has saved, so nobody is
asked about its store.

## Cost

A backup of such a store needs a key and a majority, with one member of this release, for the new route `/moment`. It also needs an origin that
runs on the store. At first it did not, and a dead member's nightly backup stayed green until the farm's next change. A member that is
only paused still does, and until then its backup lacks nothing.

## Tried

Asking the store's own origin through a file would need no key. It was rejected as a second protocol, which could not see another member's
revocations.

## Test

`test/system/backup/of-lagging-origin-fails.sh` and `TestABackupOfADeadMemberFailsUnlessItIsToBeUnconfirmed`.
`test/system/backup/of-dead-member-fails.sh` failed without the need for an origin.
`TestBackupsTakenUnderLoadRestoreTheFarm` no longer excuses a farm with a witness.
