# N2300: after a restore, a host refuses an image whose removal was lost

## Who found it

[A model tester](../testing/core-record-with-restores.md), whose load ended with a restore of every member.

## How it showed

An image was removed after a backup. The farm was restored from that backup, and the loss accepted. Each host that had heard of the
removal still refused the name with exit 1. In one run, that hit 9 of 22 images.

## Cause

The host's ledger lets the farm confirm such a name as live. But the node refused any removed name before it asked the origins.

## Fix

The node asks the origins about a name whose removal is from before an accepted loss. Only a confirmed answer brings it back.
A host still refuses the name until it has heard that the loss is accepted.

## Test

`test/known/fixed/n2300-*.sh`, which fails without the fix.

## Cost

After an accepted loss, attaching a name that was removed earlier takes a lookup. With no origin it exits 75 after 10 s, where it exited 1 at once.

## Tried and dropped

Nothing else was built. Asking about every removed name would slow those refusals in farms that were never restored.
