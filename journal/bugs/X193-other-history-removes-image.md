# X193: another farm or history removes a live image

## Who found it

A model tester, working on the log. It was a lead.

## How it showed

Both leads repeated in tests. A member answered `/confirm` for a host of another farm. A disk from before a restore proposed its tombstone, which removed a newer image of that name.

## Cause

Neither path asked which history it spoke for.

## Fix

`/confirm` carries the asking member's receipt too, and is refused across farms. A tombstone is deleted, and not proposed, if a log that was set aside has that removal, or the store's record has other bytes.

## Test

`TestAMemberOfAnotherFarmConfirmsNothing` and `TestADiskFromBeforeARestoreRemovesNoLaterImage`.
