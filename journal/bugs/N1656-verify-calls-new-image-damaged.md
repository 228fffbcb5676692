# N1656: `verify` calls a new image damaged

## Who found it

A model tester, of the operator's tools.

## How it showed

Beside plain publishes, `verify` now and then reported the newest image as damaged and repaired.

## Cause

An origin writes an image's record just after the log binds the name. `verify` took that moment for a lost record.

## Fix

While an origin runs on the store, an absent record of an image whose pieces are all sound is left to that origin, which writes it within a
second. An unreadable record is still reported, and so is an absent one in a stopped store.

## Cost

None.

## Test

`test/system/backup/verify-passes-image-being-published.sh` and `TestVerifyLeavesANewRecordToTheOrigin`.
