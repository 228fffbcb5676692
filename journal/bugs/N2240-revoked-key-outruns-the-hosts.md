# N2240: after a restore, a revoked key is quicker than the hosts

## Who found it

A model tester of [the fixes to restores and keys](../testing/fixes-of-restores-and-keys.md).

## How it showed

A farm was restored from a backup that was older than its host and than a revocation. The host was up, and had the revocation. The revoked
key ran `forget --lost-history` and `rm` within 0.3 s of the members' start.

## Cause

A change waits for the hosts to return only if the log knows of a host, and only if the command asks for that.

## Fix

The origin itself holds back `forget --lost-history` until 1.5 s after its start. A revocation that arrives meanwhile closes the caller's
connection, and the request ends.

## What stays open

If no host with the revocation calls in that time, [the key works](X129-revocation-is-less-durable-than-a-tag.md).

## Test

`TestAPardonWaitsForTheHostsRevocations` failed without the fix. On real processes, the key got through in 2 of 2 runs without it, and in 0 of 3
with it. That script is not kept, since it needs the host to call within 1.5 s.

## Cost

That one command may wait for up to 1.5 s.
