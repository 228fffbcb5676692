# N820: a guest's first write failed or hung, and its job was told of no trouble

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

The host's file system failed, or was frozen, before a guest's first write. The job exited 1 with `"trouble": []`, and no failed write was
counted.

## Cause

The first write waits for the disk's folder to note its writer. The meter wrapped only the overlay.

## Fix

The meter also wraps a connection's pass, until it has written. A request's check now only claims the disk, so that one failure counts once.

## Test

`TestAGuestThatTheDisksFolderHoldsUpOrFailsIsInTrouble`.

## Cost

None after a connection's first write.
