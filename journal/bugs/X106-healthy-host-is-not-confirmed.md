# X106: `revoke` lists a healthy host as not confirmed

## Who found it

A model that followed the manual as a newcomer.

## How it showed

A host had had its new key for 3 s, and was listed as `not confirmed` when the old label was revoked.

## Cause

Its check-in still ran under the old key, so the revocation closed it. The host counted as missing for some milliseconds, and `revoke` does
not wait for missing hosts.

## Fix

That of [N1600](N1600-connections-outlive-the-key.md): the host has reconnected before the origins list its new key.

## Cost

None.

## Test

`TestTheKeysPageWorksAsWritten` wants no host unconfirmed at that step.
