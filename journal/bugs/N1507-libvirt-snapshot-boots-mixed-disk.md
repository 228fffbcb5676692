# N1507: a domain with a snapshot boots a disk that never existed

## Who found it

A model tester of formats and servers.

## How it showed

After `virsh snapshot-create-as --disk-only`, a stop and a start, the guest had its writes from after the snapshot without those from before it.

## Cause

The snapshot puts a qcow2 file over the socket. The hook read only the domain's metadata, so it gave that file a clean disk to lie on.

## Fix

The hook refuses the start if any disk has the socket among the layers under it, and says how to undo that. A domain's XML need not list what is under a qcow2 file.
So it also refuses if no disk names the socket while a qcow2 disk has layers that are not listed.

Requiring that a disk names the socket would have been simpler. It was rejected because a domain may reach its disk through QEMU's own arguments.

libvirt calls no hook before a snapshot, so that cannot be refused itself. A snapshot's memory is [X201](X201-leads-on-formats.md#a-libvirt-snapshots-memory).

## Cost

A domain that names its socket only in QEMU's own arguments, and also has a qcow2 disk, must end that disk's layers with `<backingStore/>`.

## Test

`TestADomainDoesNotStartUnderASnapshot`, and `test/known/fixed/n1507-*.sh` with a real libvirtd.
