# N1574: an encrypted VMDK is published as its ciphertext

## Who found it

A model that tested publishing.

## How it showed

A flat VMDK with `encryptionKeys` in its descriptor was published with exit 0.

## Cause

Only the extents and the parent were read from the descriptor.

## Fix

A descriptor with any `encryption` setting, a `keyID` or an encrypting I/O filter is refused as encrypted. VirtualBox keeps that fact outside the image, so its encrypted disks still get only the remark that they have no partition table.

## Cost

Nothing.

## Test

`TestAFieldThatChangesWhatTheBytesMeanIsHeeded` and `test/known/fixed/n1574-*.sh`.
