# N1443: a disk that was refused at the start lost its presumed reader

## Who found it

A model tester, who was given the fixes around [N666](N666-lost-marker-expires-live-disk.md) to break. 352526e has it too.

## How it showed

A guest connected while its disk's folder and `/dev/shm` took no change. The node was killed, and started before they were mended. Afterwards a plain `detach` deleted the disk under the guest.

## Cause

The presumed reader was only in memory, and each refusal or new try loads the clients anew.

## Fix

A set of clients inherits that reader from the disk's last one, unless its clients have lost the disk.

## Test

`fixed/n1443-refused-disk-forgets-presumed-reader.sh` fails without the fix.

## Cost

None.

## Since then

[A later design](../unsure-clients.md) replaced this mechanism and its scripts.
