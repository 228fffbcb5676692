# N842: a node that could not read the boot ID lost writes unnoticed

## Who found it

A model tester, working on guests' disks. 352526e has it too.

## How it showed

Under systemd's `ProcSubset=pid`, the device lost an acknowledged write and the node restarted. The guest read older data, with no error.

## Cause

With no boot ID, every receipt was taken for one of another boot. [N421](N421-masked-sys-loses-writes.md)'s fix covered only a hidden `/sys`.

## Fix

Such a node flushes each write, as one without `/sys` does. For receipts that an earlier run left, a live client shows that the boot is the same.

## Test

`TestACrashThatWouldGoUnnoticedLosesNoAcknowledgedWrite/boot`, `TestALiveGuestShowsThatAReceiptIsOfThisBoot` and `test/known/fixed/n842-*.sh`.
Each fails without the fix.

## Cost

A sync for each write on such a node, which says so in its log. The packaged unit hides neither folder, and nothing changes for it.

## Tried or weighed, and dropped

The time of the boot, from the clock and the uptime, moves when the clock is set.
