# N1543: a repeated backup deletes the last copy

## Who found it

A model tester, of the operator's tools.

## How it showed

A failing disk gave a partial backup, and then died. The repeat emptied that folder, and then found the new store empty.

## Cause

An attempt began by deleting the one before it.

## Fix

A repeat works in a folder of its own, and hard-links the earlier attempts' packs. A folder is deleted only when another has its last
change, its revocations, and every sound piece of its images that the log has not freed. So repeats against one fault leave one folder. A
damaged log no longer makes the command delete its copy either.

## Cost

A repeat reads both copies. An attempt that has more than the finished backup stays, with a warning, until the operator deletes it.

## Tried

Deleting the earlier attempts at the first success was rejected: a backup of a new disk with one new image succeeds too.

## Test

`test/system/backup/retry-keeps-last-copy.sh` and `TestAnAttemptAtABackupGoesOnlyForABetterOne`.
