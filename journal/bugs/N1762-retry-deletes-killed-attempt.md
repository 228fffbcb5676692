# N1762: a repeated backup deletes a killed attempt that has the last copy of a pack

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

A backup was killed after it had copied the packs. The store then lost a pack. The repeat exited 75, and deleted the first attempt. 0.5.0
does so too.

## Cause

The fix of N1543 compared only the images that the earlier attempt had records of, and records are copied last.

## Fix

The comparison covers the images of both attempts.

## Cost

None.

## Test

`test/system/backup/retry-keeps-killed-attempt.sh`.
