# N2168: restoring a saved domain deletes its kept disk

## Who found it

A model tester, working on clients and connectors.

## How it showed

After `virsh managedsave` and `detach --keep`, the domain started, and its next stop deleted the disk.

## Cause

A restore resumed the disk in whatever state it was.

## Fix

The hook refuses the restore, and says how to resume the disk first.

## Test

`test/known/fixed/n2168-*.sh`, which fails without the fix.

## Cost

None.
