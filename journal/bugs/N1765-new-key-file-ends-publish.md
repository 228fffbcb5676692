# N1765: an origin's new key file ends every publish and commit under way

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

The origins got a key with a new label. A `publish` and a finished job's `run --commit` exited 75, where 0.5.0 went on. No release has this
bug.

## Cause

The fix of N1600 closed all the connections of the old key, and an upload does not resume.

## Fix

A connection in the role of publisher or contributor stays open until the origin knows that its new key has ended. Reconnecting gained an
upload nothing, since it hears of no revocations while it runs.

## Cost

If the new label is revoked while that origin is cut off from the farm, such a command keeps the connection that it has. `revoke` lists that
origin as `not confirmed`.

## Test

`test/system/keys/new-key-file-spares-publish.sh`.
