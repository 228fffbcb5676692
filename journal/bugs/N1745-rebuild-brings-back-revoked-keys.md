# N1745: a rebuild brings back revoked keys

## Who found it

A model tester, of the operator's tools.

## How it showed

After the runbook's rebuild, a revoked key published and tagged an image, before any host had checked in.

## Cause

The runbook emptied every member's folder, and so deleted all their copies of the revocations.

## Fix

It keeps `keys.json`. An origin on an empty folder has nothing to go by, as in [X129](X129-revocation-is-less-durable-than-a-tag.md).

## Cost

None.

## Test

`test/system/keys/rebuild-keeps-revocations.sh`, which keeps the files that the runbook names. The tester's script had the old step
written into it.
