# X135: a restarted survivor waits for a forgotten peer (open)

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

After `forget --force`, the survivor gives no tags after a restart until the address leaves `peers`.

## Cause

A lone origin waits for every listed peer.

## Why it stays

A forgotten member may return and make changes. A backup from before that return has the same disk and settings as this survivor, and would confirm old tags: `TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer`. The wait ends with step 4 of the runbook, or with the command that the error names.

## Test

`x135-survivor-waits-for-forgotten-peer.sh` shows it.
