# N1570: a VirtualBox snapshot is published with zeros for its parent

## Who found it

A model that tested publishing.

## How it showed

The VMDK of a snapshot or linked clone was published with exit 0.

## Cause

VirtualBox names the parent only in `ddb.uuid.parent`, which was not read.

## Fix

Such an image is refused as a snapshot. If it also names its parent's file, that file must have the UUID. A `parentCID` that does not parse no longer means that there is no parent.

## Cost

Nothing.

## Tried or weighed, and dropped

Finding the parent by its UUID would take VirtualBox's registry, or opening files that nobody named.

## Test

`TestAFieldThatChangesWhatTheBytesMeanIsHeeded` and `test/known/fixed/n1570-*.sh`.
