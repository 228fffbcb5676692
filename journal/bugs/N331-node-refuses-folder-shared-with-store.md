# N331: a node would not start in its origin's folder

## Who found it

A model tester, who was given the fixes of disks' lives and jobs to break.

## How it showed

An origin and a node had one folder, which worked at 352526e. The node now exited with the false "another node is already
running".

## Cause

N11's fix took `flock` on the data folder, which a store takes too.

## Fix

The node claims its folder with a record lock, which has no bearing on `flock`: `vfs.TryClaim`.

## Test

`TestANodeMayShareItsFolderWithAStore`. It fails without the fix.

## Cost

Two nodes that start on one folder at the same instant may both be refused.

## What was tried or weighed

A lock on `vms` or the sockets' folder would go when that is replaced or mounted over.
