# N70: an empty packed file made `publish --format qcow2` panic

## Who found it

A model tester, working on the review part.

## How it showed

A slice went out of range, with exit code 2.

## Cause

Only files that were opened by path were checked for being empty.

## Fix

The check is in `openDisk`, through which every file passes.

## Test

`TestAnEmptyPackedFileIsRefusedAsAnyFormat`. It panics on 352526e.

## Cost

Nothing.
