# N98: a UEFI guest with a large boot file did not boot over vhost-user-blk

## Who found it

A model tester, working on the spec part.

## How it showed

OVMF reads a file of 40 MiB in one request, and got an I/O error.

## Cause

NBD's limit of 32 MiB applied to both front ends. A virtio driver need not accept the limits that a device offers.

## Fix

The limit is NBD's alone, and vhost-user-blk takes a longer request in parts.

The offered `size_max` no longer has to keep requests short, and rose from 256 KiB to 1 MiB. FreeBSD's driver is reported to
refuse a disk that offers less. No FreeBSD guest was run.

## Test

`TestARequestMayBeLongerThanAnyBuffer`. It fails on 352526e.

## Cost

None.

## What was tried or weighed

With a `size_max` of 32 MiB, a guest that reads through SeaBIOS did not boot.
