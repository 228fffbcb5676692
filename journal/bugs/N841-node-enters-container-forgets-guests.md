# N841: a node that moved into a container forgot its guests

## Who found it

A model tester, working on the disks part. 352526e has it too.

## How it showed

After the move, `--ttl` and a plain `detach` deleted the disks of running guests.

## Cause

[N669](N669-node-in-container-deletes-jobs-disks.md) covered only jobs. A client's marker had a PID and nothing about its namespace.

## Fix

A node in the host's own namespace leaves the file `host-pids`. One outside it that finds the file turns each marker into one of a process
that it cannot name, with the same role.

## Test

`TestANodeThatEntersAContainerKeepsItsWriter` and `test/known/fixed/n841-*.sh`.

## Cost

The disk of such a guest may need `detach --force`. A move in the same restart as the upgrade is [N1183](N1183-upgrade-into-container-deletes-disks.md). Putting the namespace in each
marker's name was [N953](N953-rollback-leaves-marker.md).

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
