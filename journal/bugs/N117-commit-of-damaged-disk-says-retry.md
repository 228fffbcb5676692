# N117: a commit that could never succeed exited 75

## Who found it

A model tester, working on the jobs part.

## How it showed

`commit` of a disk with a flipped byte exited 75 every time, so a pipeline that retries never ended.

## Cause

Every failed read counted as worth retrying. NBD has one error for damage and for an origin that is away.

## Fix

The node notes when a read meets damage in the overlay. After a failed read, `commit` asks it, and exits 1 with the cause if so.
It also exits 1 if it may not open the disk's socket.

## Test

`TestACommitOfADamagedDiskIsNotWorthRetrying`. It fails on 352526e.

## Cost

Nothing.
