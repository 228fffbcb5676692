# X70: a container with no header and no telling name is published as data

Found by [testing sources](../testing/sources.md). Brotli has no magic number, a self-extracting 7z archive has its own only after a program of any length, and a later part of a split
file starts anywhere. Under a name such as `disk` or `xab`, or through a link or redirect that hides the real name, each is published with the line that it has no partition table.

A self-extracting 7z archive is now refused: the first 4 MiB of a file that starts like a program are searched for a header with its CRC.
`TestAContainerWithAWeakMagicNumberIsRefused` shows it, on a made-up file.

The rest is open. A later part of a split raw disk is itself a valid raw disk, so no test of the bytes can refuse the one and publish the other. Refusing `split`'s default names would pass
`test/known/x70-*.sh` and fix nothing. A trial decoding would find Brotli, at the price of a dependency, and was not built.
