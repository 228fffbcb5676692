# N643: putting a host back during a warming failed it

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

After `drain --undo` on one host, `warm --farm --wait` exited 1, and a repeat succeeded.

## Cause

A drained host declines an order, and that counts as a failure once the host is no longer absent.

## Fix

The command gives a new order, as it does for [a cache that has lost the image](N346-cache-deleted-during-warm.md). That works for
older hosts too.

## Test

`TestAHostThatIsPutBackDuringTheWaitIsWarmed`.

## Cost

It takes one of the command's three orders.

## What was weighed

A host that kept the order until its undo might carry it out weeks later.
