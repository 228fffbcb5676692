# N450: one "not found" made a host forget what a name stood for

## Who found it

A model tester, working on the operator part.

## How it showed

After a rebuild, a job asked a host for a used name while the farm was still empty. The host later served other bytes under it.

## Cause

The host dropped the name, so as not to attach it from memory, and kept no record of its digest.

## Fix

The name moves to `earlier`, as when the host changes farms.

## Test

`TestANameThatNoOriginHasKeepsItsBytesOnAHostThatUsedIt`.

## Cost

Such a host refuses the reused name until its `host.json` is deleted.
