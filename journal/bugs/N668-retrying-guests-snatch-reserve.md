# N668: guests that retried their writes took what the node freed of its reserve

## Who found it

A model tester, who was given the fixes of disks to break.

## How it showed

On a host with no inodes left, 60 guests went on trying to write. `detach --keep` then failed, or a drain was not saved.

## Cause

The node freed a part of its reserve, synced the folder, and only then tried again. Meanwhile a guest's first try took the inode and kept it.

## Fix

A guest's new file waits, for up to 1 s, while the node is spending its reserve. It then first refills the node's half, so what a
replaced record frees goes back there. If that finds no inode, the guest does not try.

## Test

`test/known/fixed/n668-*.sh`, which fails without the fix.

## Cost

One lock for each file that a disk makes. On a full host, that file may wait for a command.

## Tried or weighed, and dropped

A lock around all of the guests' uses of the reserve would hold up flushes, and keeping an unsynced disk makes such uses itself.
