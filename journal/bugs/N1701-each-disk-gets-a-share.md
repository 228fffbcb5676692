# N1701: a VM with eight disks gets eight shares of the link

## Who found it

A model tester of the core, in [its check of 0.5.0](../testing/core-record-0.5.0.md).

## How it showed

On a host with 7.5 MB/s for each of two VMs, one read hard on eight disks. The other's reads took 2.9 s, against 0.6 s with the same load on one disk.

## Cause

Each disk had a guest's ID of its own, and the scheduler and every send queue share by that ID.

## Fix

All of a VM's disks have one ID. Each still counts its own waits, which the VM's meter adds up. The neighbour's reads now take 0.6 s.

## Cost

A VM with several disks gets no more of a full link than one with a single disk.

## Test

`test/known/fixed/n1701-*.sh`.
