# X12: `--format raw` binds a packed file that has no packed name

## Who found it

It was known before this round, from [sources.md](../sources.md).

## How it shows

A packed file that is not named `.gz`, `.xz` or `.zst`, and happens to be whole sectors long, is published as it is under
`--format raw`. Also, a writer that takes no locks is noticed only if it writes during the publish.

## Why it breaks no promise

`--format raw` is the user's word that the file is the disk, and the manual says that it overrides look-alikes. A guest can write
a whole packed file at the start of its disk, so no test of the bytes can tell the two apart. Refusing would leave no way to
publish such a disk. Without the flag, the file is unpacked or refused.

A writer that does not write during the publish leaves one whole state of the file, which is what gets published. Writers that
used to go unnoticed although they did write are [N54](N54-rewritten-file-with-same-date.md),
[N55](N55-mapped-writer-unnoticed.md) and [N56](N56-loop-device-changes-unnoticed.md).

## Test

`TestAGuestCannotPassItsDiskOffAsPacked` pins the behaviour.
