# N460: `drain` hung on a host whose disk hung

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

The host was not drained, so new jobs hung on it instead of exiting 75.

## Cause

The drain took effect only after its write had returned, and then waited for every command under way.

## Fix

It takes effect at once, and is written in the background. The command waits 5 s for that write and for earlier commands. Then it
warns that the drain is unsaved, and lists the VMs of unfinished commands as still there. `--undo` still needs its write.

## Test

`TestAHostWhoseDiskHangsCanBeDrained`.

## Cost

None.
