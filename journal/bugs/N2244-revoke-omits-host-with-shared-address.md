# N2244: `revoke` omits a host that shares an address

## Who found it

A model tester of [the fixes to restores and keys](../testing/fixes-of-restores-and-keys.md).

## How it showed

Two hosts advertised one address, and one was paused. `revoke` listed neither as `not confirmed`.

## Cause

The roster has one report for each address, which was taken to speak for both.

## Fix

An address at which the catalogue has several hosts is always listed.

## Test

`test/system/keys/revoke-lists-host-with-shared-address.sh` failed without the fix.

## Cost

A wiped host's address is listed until its old ID is forgotten, as a dead host's is.
