# N2173: a reader makes the libvirt hook leave a disk behind

## Who found it

A model tester, working on clients and connectors.

## How it showed

A domain stopped while `qemu-io` read its disk. The disk stayed until the domain's next start.

## Cause

The hook's `detach` found the disk in use, and libvirt repeats no hook.

## Fix

The hook leaves the same note as for a node that is away, and the node ends the disk once it has no client.

## Test

`test/known/fixed/n2173-*.sh`, which fails without the fix.

## Cost

None.
