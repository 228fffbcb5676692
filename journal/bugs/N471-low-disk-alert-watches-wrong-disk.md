# N471: the alert for low space watched the wrong disk

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

With `vms/` on a nearly full volume of its own, `SwarmbootNodeDiskLow` did not fire.

## Cause

It added the cache's size to the free space of the data folder.

## Fix

The node reports the space that it would give to guests' writes, as `guest_bytes` and `swarmboot_node_guest_free_bytes`, and the
alert uses that.

## Test

`TestTheSpaceForGuestsIsThatOfTheirOwnVolume`, and `packaging/alerts_test.yml`.

## Cost

None.
