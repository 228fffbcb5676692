# X110: a disk is deleted after a command that only looked at it

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A plain `detach` deleted a kept and resumed disk after a failed `commit`, or after a QEMU that opened it and rejected an option.
`run --resume` deleted an attached disk that its job never opened.

## Cause

Any connection counted as a guest's claim to a resumed disk, and a job spared only a disk that had been kept.

## Fix

Only a write claims a resumed disk, and [the ledger](../disk-ledger.md) notes it. If that note is lost, the disk is kept again. A
job never deletes a disk that it did not make: it leaves it attached if it found it so and wrote nothing, and otherwise kept.

## Test

`TestAResumedDiskThatNoProcessHasWrittenToIsKeptAgain`, `TestAJobNeverDeletesTheDiskThatItResumed`, the model in `model_test.go`,
and the three `test/known/fixed/x110-*.sh`.

## Cost

A script that counted on those deletions needs `detach --discard`. So does a disk that 0.5.0 resumed, if nothing has written to it
since the upgrade.

## Tried or weighed, and dropped

A default time to live still goes by connections, and not by writes. Otherwise it would come to delete a VM that only reads its disk
and is shut off. The overlay's length cannot stand for the note, since compaction changes it.
