# N1764: the libvirt hook takes a data disk for a snapshot

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

The hook refused to start a domain that names its Swarmboot socket in `<qemu:commandline>`, and also has a qcow2 disk of its own. No release
has this bug.

## Cause

The fix of N1507 takes any qcow2 file for a snapshot unless a `<disk>` names the socket.

## Fix

An argument of QEMU's that names the socket counts too. libvirt cannot take a snapshot of such a disk.

## Cost

None.

## Test

`TestADiskAmongQEMUsArgumentsIsNoSnapshot`.
