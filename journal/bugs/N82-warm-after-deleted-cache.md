# N82: a host was called warm with nothing on its disk

## Who found it

A model tester, working on the core part.

## How it showed

After `rm -r cache`, `warm --farm --wait` exited 0. After a restart the image did not boot without an origin.

## Cause

As for [N80](N80-deleted-cache-still-advertised.md).

## Fix

The same. A pass of the placer looks for deleted files before it counts, so a deletion just before the command is seen too.

## Test

`TestAHostThatIsWarmedAfterItsCacheWasDeletedHoldsTheImage` and `TestWhoeverAsksForRoomSeesADeletionAtOnce`. Both fail on 352526e.

## Cost

As for N80.
