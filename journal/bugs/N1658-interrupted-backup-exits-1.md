# N1658: an interrupted backup exits 1

## Who found it

A model tester, of the operator's tools.

## How it showed

After TERM, `backup` printed "context canceled" and exited 1, although a repeat succeeded.

## Cause

The context's error was not marked as worth a retry.

## Fix

Any failure after a signal exits 75, and says that the backup was interrupted.

## Cost

None.

## Test

`test/system/backup/interrupted-exits-75.sh`.
