# N1573: an OVA that contradicts its own manifest is published

## Who found it

A model that tested publishing.

## How it showed

An OVA with 1 MiB of zeros in its disk was published with exit 0.

## Cause

The manifest was passed over unread.

## Fix

Each file is hashed as it passes, and compared at the archive's end. A file that the manifest or the description lists must be there, except an `.ovf` or `.nvram`, which makers of boxes rename or drop.

## Cost

One hash of the archive on one core if the manifest comes first. Otherwise three, for an OVA, a VMDK, and any file after an `.ovf`. Other archives hash only small files, so one whose manifest follows a raw disk needs the name `.ova` or a checksum.

## Tried or weighed, and dropped

Hashing every archive's disk in case a manifest follows would hash all the holes of a sparse tar.

## Test

`TestAnApplianceMustAgreeWithItsOwnManifestAndDescription` and `test/known/fixed/n1573-*.sh`.
