# X197: a reused pack is not checked, and a restored record has no labels

## Who found it

A model that read the code, as a lead.

## How it showed

With a byte changed in the last backup, and its time kept, `backup --reuse` said "checked" of a copy that `verify` failed. If the check did
notice, the whole backup failed. A record that `verify` or `backup` wrote again had lost its labels.

## Cause

The check trusted the receipts that were linked with the packs. The record came from the log without its provenance.

## Fix

The check reads every piece. If it finds damage, each linked pack that differs from the store's is copied again. A pack that cannot be
linked, as on another file system, is copied too. Records get their provenance.

## Cost

`backup --reuse` reads the whole backup, where it read each old pack once in three days. A backup has no receipts or sums, so a restored
origin scrubs it all.

## Test

`TestABackupCopiesAgainAPackThatHasRottedInTheLastOne` and `TestALostRecordComesBackWithItsLabels`.
