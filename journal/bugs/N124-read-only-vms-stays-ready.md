# N124: a host with a read-only `vms/` was ready

## Who found it

Model testers, working on the machines and operator parts.

## How it showed

`vms/` was a volume of its own, and went read-only. Every attach failed, and `/readyz` answered 200.

## Cause

Only the data folder was probed.

## Fix

The probe also writes `vms/.probe`.

## Test

`TestAHostWhoseVMsFolderIsReadOnlyHasAProblem`. Four tests that list `vms/` allow for the file.

## Cost

One more small write every 3 s.
