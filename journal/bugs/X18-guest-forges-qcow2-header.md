# X18: a guest can forge a qcow2 header on its raw disk

## Who found it

It was known before this round, from [reading-images.md](../reading-images.md).

## How it shows

Without `--format`, a raw disk on which a guest has written a consistent qcow2 image that reaches the disk's end is read as qcow2.

## Why it breaks no promise

Under default settings the guest gains nothing: it chooses the published bytes, as it would by writing them, and a backing file is
refused. Only `--follow-backing` lets the header name another file, and only without `--format`. The manual says to give
`--format` for any disk that an untrusted guest has written, and `commit` never guesses. Such a file is a valid qcow2 image, so no
test of its bytes can tell.

## Test

`TestAGuestCannotChooseItsDisksFormat` and `TestBackingFilesAreFollowedOnlyOnRequest` pin the behaviour.
