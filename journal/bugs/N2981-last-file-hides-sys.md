# N2981: on a host with no disks, the end of the last file looks like a hidden `/sys`

## How it showed

After N2940's fix, two tests of files failed under the emulated Linux 6.1 and 6.12, and under no other kernel. A disk's sockets went on refusing writes after its dead file had been closed.
It first looked like slowness, since each failure waited for two emulated minutes, and the machine prints nothing until it ends.

## Cause

The node told whether it can see `/sys` by the folder `/sys/devices/virtual/bdi`. The kernel removes that folder with its last device. The emulated machines have no disk, so the file's end took the folder along.
Before N2940's fix that did no harm, since a node without `/sys` went by the file's processes.

## Fix

The node looks for the folder above, which never goes.

A new test that builds 0.6.0 had also been named so that it ran in those machines, which have no compiler. It now runs only on the machine itself, like the others of its kind.

## Test

`TestUnderDebiansKernels`, by `TestADeadFileKeepsWritersOutUntilItIsClosed` and `TestAMountedFileIsItsDisksOnlyWriter`.
