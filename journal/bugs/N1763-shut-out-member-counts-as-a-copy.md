# N1763: revoke counts the member that it shuts out as a second copy

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

With the witness down, `revoke --force` of one origin's key exited 0. That origin was then stopped, and the other lost its disk. No
remaining member knew of the revocation. 0.5.0 does so too.

## Cause

The fix of X129 counted every member that had saved the revocation.

## Fix

Members that use the revoked key count neither as copies nor as members. So a farm with one other member needs only that one.

## Cost

Such a `revoke` exits 75 until the third member is up. It still takes effect at once.

## Test

`test/system/keys/shut-out-member-is-no-copy.sh`.
