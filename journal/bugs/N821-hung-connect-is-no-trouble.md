# N821: a guest hung in its handshake, and its job was told of no trouble

## Who found it

A model tester, working on the hosts part. 352526e did warn.

## How it showed

The host's file system was frozen between the attach and the guest's connection. The job met its time limit, with `"trouble": []`.

## Cause

A new connection waits for its marker to be made, and nothing watched that wait.

## Fix

It is watched like a write.

## Test

`TestAGuestThatTheDisksFolderHoldsUpOrFailsIsInTrouble`.

## Cost

None.
