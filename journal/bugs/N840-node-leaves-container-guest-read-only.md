# N840: a node that left its container let no guest write

## Who found it

A model tester, working on the disks part. 352526e has it too.

## How it showed

A node moved from a PID namespace of its own to the host's, as the manual advises. Its running guest was offered a read-only disk and hung,
and no later guest could write.

## Cause

The writer's marker had no PID. Only a connection without one could take its place, and now every connection had one.

## Fix

A node in the host's namespace turns such a marker into a presumed client. The first process that is older than the node is taken for it,
and any new writer ends it.

## Test

`TestANodeThatLeavesAContainerLetsItsGuestOrALaterOneWrite`.

## Cost

As in the container, another process can write while the guest is cut off.
