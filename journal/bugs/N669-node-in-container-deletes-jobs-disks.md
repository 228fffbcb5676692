# N669: a node that moves into a container deletes running jobs' disks

## Who found it

A model that tested guests' writes, at 9d9d585. 352526e has it too.

## How it showed

A node was stopped cleanly, and came back on the same folder in a PID namespace of its own. It at once deleted the disk of a `run` job
that was still running. The manual advises against such a namespace, but a disk may go only on evidence.

## Cause

A job's record had a PID and nothing about its namespace, so a process that the node could not see counted as ended.

## Fix

The record says whether the PID is of the host's own namespace. A node outside that namespace then takes the job for running until it
detaches, or the host restarts.

## Test

`test/known/fixed/n669-*.sh`.

## Cost

If such a job is killed, its disk needs `detach --force`. A job that an earlier release recorded is [N1183](N1183-upgrade-into-container-deletes-disks.md).

## Tried or weighed, and dropped

Doubting every process from before the node's namespace began needs no new field, and would cover clients too. But a container that
holds the node and its guests ends them all when it restarts, and its disks would then stay barred and undeleted until the host
restarted.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
