# N19: an image in use that had no record was neither copied nor checked

## Who found it

A model tester, working on the operator part.

## How it showed

de13a33 copied a removed image's pieces with no record. After the upgrade, two replacements by the runbook lost the image under a
kept disk.

## Cause

The copier and the check went by records, while `gc` and `verify` also went by the digests that hosts use.

## Fix

The census and the check ([N15](N15-check-passes-torn-backup.md)) cover every digest in use. One that no origin has whole does not
fail the check, since no replacement can lose it.

## Test

`TestAnImageInUseIsCopiedAlthoughItHasNoRecord`.

## Cost

Nothing.
