# X70: a container with no header and no telling name is published as data

Found by [testing sources](../testing/sources.md). Brotli has no magic number, a self-extracting 7z archive has its own only after a program of any length, and a later part of a split
file starts anywhere. Under a name such as `disk` or `xab`, or through a link or redirect that hides the real name, each is published with the line that it has no partition table.

It is open. Refusing every program, or all data that looks random, would break the promise that other data still publishes. A trial decoding would find Brotli, at the price of a dependency.
