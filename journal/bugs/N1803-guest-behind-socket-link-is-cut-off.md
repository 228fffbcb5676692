# N1803: a guest behind `--socket` counts as cut off though it waited

## Who found it

A model tester, who tried to break [the fixes of jobs](../testing/fixes-of-jobs.md).

## How it showed

QEMU had the form that `attach --socket` prints, and outlasted a restart without an error. Its disk had `cut_off` from then on, and
`run --resume --commit` refused it. The fix of N1503 brought this in, and no release has it.

## Cause

The node looked for its own socket's name in the guest's arguments, which have only the link's.

## Fix

For a disk that has links, an NBD guest has also waited if its arguments name every export with a long enough delay. One that comes
back over vhost-user has always waited.

## Test

`test/known/fixed/n1803-*.sh` and `TestArgumentsShowWhetherAGuestWaits`.

## Cost

An export's name is not unique. A guest that has another server's export of that name, with a delay, passes for one that waits.

## Tried or weighed, and dropped

A 0.5.0 node would refuse an attach that told it the link's path. Following paths from a guest's arguments could hang the node on a
dead mount.
