# X71: a bomb of zeros that starts with some data takes minutes to refuse

Found by [testing sources](../testing/sources.md#bombs). Its first 256 GiB are byte for byte those of an honest disk that is nearly empty, and a partition table that states more is believed.
It costs time, and no room. `--size` bounds it.

It is open. For a local zstd or xz file, the block headers or the index would give the length without unpacking. That was not built, since it does not help gzip, bzip2, a pipe or a download.
