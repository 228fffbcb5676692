# N804: a device was published while it was mounted through a loop device

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

A partition was published while its whole disk was mounted by `-o loop,offset=`, or the reverse. So was a read-only loop device whose
deleted file was mounted. The image lacked its newest file.

## Cause

A loop device's file was compared only with the node being published, and a deleted path was passed over.

## Fix

A block device also matches its other nodes, its partitions and its disk. A deleted path is compared with those of the other loop devices.

## Test

`test/known/fixed/n804-*.sh`, which has further cases with `HOW=part` and `HOW=link`.

## Cost

A partition is refused while a loop device can write anywhere on its disk.
