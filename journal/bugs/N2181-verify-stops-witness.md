# N2181: `verify` on a witness's folder keeps the witness from starting

## Who found it

A model tester, working on the operator's tools.

## How it showed

`verify` called every image damaged, fetched them all into the witness's folder, and exited 0. At its next start the witness refused
the folder, since it held images.

## Cause

`Folder.owed` took every folder with a log for an origin's.

## Fix

A witness's folder owes no image, so `verify` checks only its log and revocations. `backup` refuses such a folder at once, where it
had advised `verify`.

## Test

`test/known/fixed/n2181-*.sh`, which failed without the fix.

## Cost

None.

## Tried and dropped

Refusing `verify` there too was weighed. It would leave no way to check a witness's disk.
