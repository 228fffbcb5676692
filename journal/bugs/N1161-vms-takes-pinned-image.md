# N1161: vms --image NAME@DIGEST listed nothing

## Who found it

A model tester, working on the operator's tools. 352526e has it too.

## How it showed

The command exited 0 with an empty list, though a disk stood on that image.

## Cause

The text was compared with names and tags, and never checked.

## Fix

What cannot be a name or a tag exits 2.

## Test

A case in `TestWrongValuesExitWithTheUsageCode`.

## Cost

None.
