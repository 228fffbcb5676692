# N464: a deleted control socket never came back

## Who found it

A model tester, working on the jobs part. 352526e has it too.

Another model tester, working on the disks part, found it too and called it N422.

## How it showed

Every command exited 75, while the health checks passed.

## Cause

The node renewed only its disks' sockets, unless it had started on a full disk.

## Fix

It looks at the control socket each second too.

## Test

`TestADeletedControlSocketComesBack`.

## Cost

One `lstat` a second.
