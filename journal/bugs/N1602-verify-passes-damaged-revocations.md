# N1602: `verify` passes damaged revocations

## Who found it

A model tester, of the operator's tools.

## How it showed

One byte of a backup's `keys.json` rotted. `verify` exited 0, and a revoked key worked after the restore.

## Cause

Only the check in `backup` read that file, and a backup had one copy of it.

## Fix

The shared check reads it. A backup repeats the revocations in `backup.json`, which an origin takes in at its first start there. A running
member reads `keys.json` every 3 s, and writes it again if it is damaged or gone.

## Cost

One more file in a backup, which 0.5.0 ignores. A lone origin whose own `keys.json` is found damaged at its start still depends on its
hosts, as in X129.

## Test

`test/system/keys/verify-finds-damaged-revocations.sh` and `TestABackupsRevocationsOutlastDamageToOneFile`.
