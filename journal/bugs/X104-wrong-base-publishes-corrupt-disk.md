# X104: a wrong `--base` publishes a corrupt disk

## Who found it

A model that tested staged publishes and changes.

## How it showed

With rc3 on rc2 on rc1, `publish rc3.qcow2 --base rc1` exited 0, and named a disk that never existed.

## Cause

qcow2 records only its backing file's name, and `--base` was taken on the user's word.

## Fix

If the backing file is at hand, it must be the base: by a note, or else by comparing every byte. If not, the name that the overlay records must have at least 12 digits of the base's digest. Anything else is refused. The digest is recorded where the overlay is built, so a builder that records a false one still gets the disk that its overlay then describes.

The name may be a stranger's, so the file is only compared, and no message tells what it holds.

## Cost

A pipeline without the backing file needs one `qemu-img rebase -u`. It then pays nothing, nor does a machine that published the backing file. A backing file with no note costs a fetch of the whole base.

## Tried or weighed, and dropped

Matching the file's name with the image's proves nothing once a file is rebuilt. Overlays on two different disks can be the same byte for byte, so no test of their clusters can tell. Removing `--base` would lose the case in which it is sound.

## Test

`TestABaseIsNeverTakenOnTheUsersWord` and `test/known/fixed/x104-*.sh`.
