# N2802: an emptied majority takes the log of a member that was away

## Who found it

[N2730](N2730-absent-member-vouches-for-backup.md) named it, and a model then showed it on real processes.

## How it showed

An origin was off while a tag moved. The other origin and the witness were then emptied, and the first returned. The farm confirmed the old tag.

## What was tried

`considerBackup` made a backup's mark whenever the emptied voters were a majority, which is a change of two lines. The script then got a refusal in place of the old tag.

But the members cannot tell that farm from one whose surviving member is up to date, and `TestOneMemberIsEnoughToKeepAChangeThroughAPowerCut` requires that one to go on with no
operator. With the change it failed, and such a farm would also have stopped its guests' reads from the origin. So the change was not committed.

## What stays

Promise 7 covers one emptied member at a time, and now states this case as a limit. A host that has the receipt of the lost change still shows the loss.

## Test

`restores/emptied-majority-gives-old-tag`, as a stated limit.
