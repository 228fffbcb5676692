# X201: four leads on formats

## Who found it

A model that tested publishing, as leads.

## How it showed

A VHD's bitmap was ignored. A VHDX with 4 KiB sectors and a chunked OVF disk were not refused by those names. `export` wrote a raw disk under `.box`, `.tgz`, `.lz4` and `.7z`.

## Cause

Those fields were not read, and `export` did not list those extensions.

## Fix

A VHD is refused if a sector that it calls unwritten has data, since its disk then depends on the reader. The VHDX and the OVF are refused by their true names. `export` needs `--format` for those names.

## Cost

A VHD's partly written blocks are read twice.

## Test

`TestAFieldThatChangesWhatTheBytesMeanIsHeeded`, `TestAnApplianceMustAgreeWithItsOwnManifestAndDescription` and `test/e2e/export_test.go`.

## A libvirt snapshot's memory

That lead was true too. A revert calls the hooks of a plain start, so the old memory got a new disk. libvirt 9.0 allows it only if the Swarmboot disk
is read-only, where the harm needs a tag that has moved. The hook `started` now fails a QEMU that has loaded memory outside a restore. That also
refuses a revert whose read-only image is still the same. `test/system/libvirt/refuses-snapshots-memory-on-clean-disk.sh` fails without it.
