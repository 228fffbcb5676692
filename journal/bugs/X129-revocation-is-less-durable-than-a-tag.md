# X129: a revocation is less durable than a tag

0.7.0 closes what this entry leaves open, as far as any program can see it: see [copied-logs](../copied-logs.md).

## Who found it

It was known from the manual and the journal, and a model reproduced it.

## How it showed

`revoke` exited 0 with one of two origins down. The other's disk was replaced, and the key worked again. It also works after every member is
restored from an older backup, until a host checks in.

## Cause

One member's copy counted as success. In the second case, no machine that runs has the revocation.

## Fix

`revoke` exits 75 until two members have saved it, unless the farm has only one. It still takes effect at once wherever it arrives. A member
takes another's revocations before its log, so a replaced one has them before it wakes.

A farm that is restored from a copy by `backup` [knows that](X103-every-copy-rolled-back.md). It takes no change until `forget --lost-history`, and each refusal
names the backup's time and asks for the later revocations. `revoke` works meanwhile.

Only the farm's own key, which cannot be revoked, may accept that loss. 0.5.0's backups have no mark, so its manual's command with a pipeline's key still works for them, as for snapshots.

The revoked key can still read. An origin on that backup has the same disk and hears the same messages whether or not the key was revoked
afterwards, so it can refuse the key in one case only by refusing it in both. The farm now says what it may have forgotten: in the log of an
origin that starts on a backup, in the answer of `forget --lost-history`, and in the steps for a restore.

## Cost

With one of two members down, `revoke` must be repeated. A whole restore from a backup needs the farm's key, which is kept offline.

## Tried

Two designs were rejected by argument. The log would need a majority, and is rolled back with the backup. Refusing every issued key until a
host calls would stop the documented restore of a farm that has lost its hosts too, and the first host to call may itself have been off for
the revocation.

## Test

`test/system/keys/revocation-outlasts-one-member.sh` and `TestARevocationOutlastsRestartsAndRestores`.
`test/system/keys/revoked-key-cannot-change-restored-farm.sh` failed without the mark.
`test/system/keys/revocation-outlasts-restore.sh` shows the reading, and is expected to fail.
`test/system/keys/revoked-key-cannot-accept-loss.sh` failed while any publisher's key could accept the loss.
