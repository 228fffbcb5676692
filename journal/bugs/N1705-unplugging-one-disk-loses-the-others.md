# N1705: unplugging one disk after a restart loses the others

## Who found it

A model tester, who checked a record of clients' requests against the promises.

## How it showed

After a restart of the node, QEMU came back to one of its disks and unplugged it. The node listed no client, and a time to live
deleted all the disks under the guest.

## Cause

A goodbye on any disk ended a client that was cut off from several.

## Fix

A client's marker says which disks it has, and it must come back to each, or exit.

## Test

`test/known/fixed/n1705-*.sh`.

## Cost

For a VM with several disks, a rename at each connection's start and end. The marker's name has a new last field, which 0.5.0
ignores.

## Tried or weighed, and dropped

Waiting for a goodbye on all the VM's disks needs no new field, but would hold a disk for as long as any process lives that had used
only one.
