# N1181: a restart took the time of a slow save from a disk's time to live

## Who found it

A model tester, who read the fix of [N832](N832-slow-attach-uses-up-ttl.md).

## How it showed

After a restart, a disk was to expire earlier than `attach` or `detach --keep` had said, by as long as its record had taken to save.

## Cause

The time starts again after the save, and only memory had that.

## Fix

The node also sets the time of `vm.json` to it, and counts from there when it loads a record. That needs no sync, since the time starts
again if the host goes down under the node.

## Test

`TestARestartTakesNothingFromADisksTime`.

## Cost

One system call in a command on a disk with a `--ttl`. A copy of the folder that does not keep files' times starts the time again.
