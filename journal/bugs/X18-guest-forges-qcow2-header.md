# X18: a guest can forge a qcow2 header on its raw disk

## Who found it

It was already known, from [reading-images.md](../reading-images.md).

## How it shows

Without `--format`, a raw disk on which a guest has written a consistent qcow2 image that reaches the disk's end is read as qcow2.

With `--follow-backing`, that header could have another local file published.

## Fix

A backing file is followed only if something besides the header says that the file is qcow2: its name, `--format`, or the image
above it. The other formats already needed that.

What is left cannot be fixed. Such a file is a valid qcow2 image, byte for byte like a cloud image that is named `.img`. The guest
gains nothing by it: it chooses the published bytes, as it would by writing them. `commit` never guesses.

## Cost

An overlay that is not named `.qcow2` needs `--format qcow2` beside `--follow-backing`.

## Test

`TestBackingFilesAreFollowedOnlyOnRequest` and `TestAGuestCannotChooseItsDisksFormat`.
