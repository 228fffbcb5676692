# N841: a node that moved into a container forgot its guests

## Who found it

A model tester, working on the disks part. 352526e has it too.

## How it showed

After the move, `--ttl` and a plain `detach` deleted the disks of running guests.

## Cause

[N669](N669-node-in-container-deletes-jobs-disks.md) covered only jobs. A client's marker had a PID and nothing about its namespace.

## Fix

A marker's name says whether its PID is of the host's own namespace. A node outside that turns the marker into one of a process that it
cannot name, with the same role.

## Test

`TestANodeThatEntersAContainerKeepsItsWriter`.

## Cost

The disk of such a guest may need `detach --force`. A client that only an earlier release has noted is not covered.

After a rollback, 352526e reads these markers but cannot remove them. It then starts that disk's time to live again at each of its own
starts.
