# N2410: N848's script fails by chance when `du` meets a renamed file

## Who found it

A model, running CI's lanes on two cores.

## How it showed

The script could not be set up: `du: cannot access 'fs/n/vms/v/ledger.json.partial'`.

## Cause

The script measures a disk's folder just after the guest's ENOSPC. That is when the node saves the disk's trouble, by renaming a
file. `du` exits 1 if a file that it has listed is gone. The product was right.

## Fix

The script takes the first count that `du` completes. Its limits and its load are the same.

## Test

The script itself. The race was seen once, and was not staged.

## Cost

None.

## Tried and dropped

Ignoring `du`'s exit code would accept a count that left a file out.
