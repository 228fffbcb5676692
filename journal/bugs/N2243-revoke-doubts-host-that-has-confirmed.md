# N2243: `revoke` doubts a host that has confirmed

## Who found it

A model tester of [the fixes to restores and keys](../testing/fixes-of-restores-and-keys.md).

## How it showed

A host called only one of two origins. `revoke` counted it among those that refuse the key, and also listed it as `not confirmed`, at every
repeat. No release does so for good.

## Cause

Since N2182, each origin reports every host of the log that does not call it, and the command joined those lists.

## Fix

Each origin also names the hosts that have confirmed, and the command takes those off the list.

## Test

`test/system/keys/revoke-believes-confirmed-host.sh` failed without the fix.

## Cost

An origin's answer to `revoke` has each host's address.
