# N1183: an upgrade that moved the node into a container deleted live disks

## Who found it

The model that fixed [N669](N669-node-in-container-deletes-jobs-disks.md) and [N841](N841-node-enters-container-forgets-guests.md), as a limit of those fixes.

## How it showed

The node of 352526e was replaced by the new one in a PID namespace of its own. That deleted a running job's disk at once, and a plain `detach`
deleted an idle guest's.

## Cause

The earlier release left no word on whose PIDs it knew, so a process that the node could not see counted as ended.

## Fix

At its first start in a container, the node doubts each process that is older than the container. Such a job counts as the host's. Such a client
is only presumed, so that it bars no later guest if it has ended after all.

## Test

`test/known/fixed/n1183-*.sh`.

## Cost

A container that holds both the node and its jobs looks the same, if the upgrade kills them. Their disks then need `detach --force`, once.
Until an idle guest writes again, another process is offered a disk that it can write.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
