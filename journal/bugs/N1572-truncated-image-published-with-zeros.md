# N1572: a truncated VHDX or VMDK is published with zeros

## Who found it

A model that tested publishing.

## How it showed

A VHDX that had lost its last 5 MiB was published with exit 0, and so were files that were cut before their tables.

## Cause

QEMU reads zeros past a file's end. When the publisher's own map did not fit the file, it left the file to QEMU.

## Fix

Every table and run must lie within the file, and no two runs may overlap. See [checking-foreign-formats](../checking-foreign-formats.md).

## Cost

The tables are read twice, and each compressed grain costs one or two small reads.

## Tried or weighed, and dropped

Checking only runs of data let a cut static VDI through: `qemu-img map` calls a run past the end zeros. An older test caught that.

## Test

`TestACutOrDamagedFileGivesItsDiskOrNothing` and `test/known/fixed/n1572-*.sh`.
