# N1846: a replaced server lets a second writer take the disk

## Who found it

A model that tested the fixes of files and formats.

## How it showed

A guest had written to its file, and `serve-files` was killed. A program then wrote through the socket, and the guest's next write failed with EPERM.
0.5.0 lost the whole file.

## Cause

The node knows the writer by its process. The new server became the writer only at the guest's next write, however late that came.

## Fix

A server that inherits a writer's handles claims the disk before it serves any request. It sends a zeroing of no bytes, which the node still refuses with
EINVAL, but now counts as a claim. Rewriting a sector would need no change in the node, but might wait for an origin.

The disk still has no writer between the kill and the new server's connection. A program that writes just then takes it, and the guest's writes fail.

## Test

`test/known/fixed/n1846-*.sh`.
