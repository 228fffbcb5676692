# N822: a resume that failed left a disk no longer kept

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

`attach --resume` of a kept disk failed, because the host could make no socket. The job's clean-up then deleted the disk with a plain
`detach`.

## Cause

The new record is saved before the disk is served on its new sockets, and nothing put the old one back.

## Fix

A resume that fails at any step restores the kept disk's record.

## Test

`TestAResumeThatFailsLeavesTheDiskKept`.

## Cost

None. A node that dies meanwhile is [N890](N890-node-dies-during-resume.md).

## Tried or weighed, and dropped

Making the sockets first would not cover an overlay that cannot be opened again.
