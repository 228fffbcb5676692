# X71: a bomb of zeros that starts with some data takes minutes to refuse

A model found it while [testing sources](../testing/sources.md#bombs). Its first 256 GiB are byte for byte those of an honest disk that is nearly empty, and a partition table that states more is believed.
It costs time, and no room. `--size` bounds it.

**Fixed for local zstd and xz files.** Once one has unpacked to 64 MiB more than 100 times its size, its block headers or its indexes are read, which give a least length. The same bound then judges that.
1 TiB of zeros in zstd is refused in 0.7 s, where it took 44. An honest file that packs so well is read once more, without unpacking.

`test/known/timed/x71-*.sh` allows 5 s, and fails without the fix. `TestAFileThatShowsItsLengthIsNotUnpackedUpToTheBound` covers xz too.

**The rest is open.** gzip, bzip2 and lz4 need not state a length, and a pipe or a download cannot be read ahead. The lengths that archives state are not used yet.
A lower bound would refuse honest disks, as it once did. `test/known/x71-*.sh` is expected to fail.
