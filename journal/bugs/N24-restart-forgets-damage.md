# N24: a restart forgot damage

## Who found it

A model tester, working on the origins part.

## How it showed

After a restart, `farm` showed no problem and the rotten piece counted as held.

## Cause

The marks on damaged copies were only in memory.

## Fix

Every inspection lists the damage in the pack's receipt. A store takes those copies for suspect as it opens, and the census
([N15](N15-check-passes-torn-backup.md)) reads them again at once.

## Test

`TestARestartRemembersDamage`.

## Cost

Receipts have a version 2.
