# N1129: a move into a container after the upgrade deleted an earlier release's job's disk

## Who found it

A model tester, who was given the fix of [N1183](N1183-upgrade-into-container-deletes-disks.md) to break.

## How it showed

A job began under 352526e. The node was upgraded on the host, and then moved into a container, where it deleted the running job's disk.

## Cause

The job's record did not say that its PID is the host's, and only a first start in a container doubted that.

## Fix

A node that finds that it has entered a container says so in each job's record, as it does for each client.

## Test

`test/known/fixed/n1129-*.sh`.

## Cost

One save for each such job, once.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
