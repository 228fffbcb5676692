# N11: a second node started once `lock` was deleted

## Who found it

A model tester, working on the jobs part.

## How it showed

With the file `lock` deleted as stale, two nodes served one folder, and flushed writes were lost.

## Cause

The lock was on a file, which can be replaced.

## Fix

The node locks the folder, and then the file, which is all that earlier releases know. An origin's store already had its folder
locked, and both now use `vfs.TryLock`.

## Test

`TestANodeKeepsItsFolderWithoutItsLockFile`.

## Cost

Nothing, since [N331](N331-node-refuses-folder-shared-with-store.md) gave the node another kind of lock.
