# N1149: another user's file was published in the middle of a write

## Who found it

A model tester, who was given the second fix of [N1143](N1143-write-under-way-published-torn.md) to break. 352526e has it too.

## How it showed

As N1143, when the publisher neither owned the file nor was root.

## Cause

The kernel refuses such a publisher a lease, and that refusal counted as no writer.

## Fix

Only a lease that is granted shows that there is no writer.

## Test

`fixed/n1143-write-under-way-is-published-torn.sh` fails without the fix.

## Cost

See N1143.
