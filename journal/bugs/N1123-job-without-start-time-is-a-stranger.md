# N1123: a node with no descriptor to spare took a job for another process

## Who found it

A model tester, working on the hosts part. 352526e passes the finder's script.

## How it showed

The node had one descriptor left when `run` called. It ignored that job's start and end, so a failed job's disk was not kept in spite of
`--resume --keep-on-failure`.

## Cause

The node could not read the process's start time, and compared whole IDs.

## Fix

Two IDs are the same if they agree in all that both know, as they already were for whether a process lives.

## Test

`TestAJobIsKnownWithoutItsStartTime`.

## Cost

None.
