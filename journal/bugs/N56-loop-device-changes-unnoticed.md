# N56: a loop device was published while QEMU wrote its file

## Who found it

A model tester, working on the spec part.

## How it showed

`publish /dev/loopN` exited 0 with a torn image. Publishing the file itself was refused at that moment.

## Cause

The locks and the stamp were those of the device's node alone.

## Fix

`guard` follows a loop device, or a partition of one, to its file, and guards that in the same way.

## Test

`TestTheFileBehindALoopDeviceIsGuarded`. It fails on 352526e.

## Cost

The publisher must be able to read the file behind the device.
