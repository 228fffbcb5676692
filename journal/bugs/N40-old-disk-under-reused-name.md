# N40: a disk from before a rebuild was passed off as the new image

## Who found it

A model tester, working on the operator part.

## How it showed

After the runbook's rebuild, `attach rc1` for a VM that had an unwritten disk gave the old farm's bytes, with no warning.

## Cause

A repeated attach by name compared only the name.

## Fix

It asks the origins, as it does for a tag, and fails if the digest differs. A removed name still gives the disk. With no origin it
gives the disk with the warning. `--resume` and `NAME@DIGEST` ask nobody.

## Test

`TestADiskFromBeforeARebuildIsNotPassedOffAsTheNamesImage`.

## Cost

A repeated attach takes a lookup. With no origin it waits 0.5 s, or 10 s for a name that the host has forgotten.

## Tried

Writing the farm into each disk's record would leave out the disks of earlier releases, and farms that have yet to be founded.
