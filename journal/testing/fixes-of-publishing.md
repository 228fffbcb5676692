# Testing the fixes of publishing

A model that wrote none of them tried to break the fixes for X70, X71, X118, X142, N2140, N2142, N2143 and N2144, for half an hour.

## Finds

| ID | What happened | State |
|---|---|---|
| N2280 | A seed was published in place of the Brotli disk beside it. | Fixed |
| N2281 | An extent with a damaged line in its descriptor was left out of the disk. | Fixed |
| N2282 | 7-Zip's LZMA zip of a disk of 5 MiB was called damaged. | Fixed |
| N2283 | An archived descriptor named `win-s2019.vmdk` counted as a second disk. | Fixed |

X70's rule on split files errs both ways. `part1` and `yab.bin` are published although their first parts lie beside them. A raw disk of
data named `web02` needs `--force-raw` beside a larger qcow2 named `web01`. Taking more names for parts would refuse more sound disks,
such as `disk2.img`, so the rule stays. The known issue and the changelog now say so.

## What held

- X142: Deflate64 zips of four sizes from 7-Zip. Of 23 respellings of a descriptor, 21 gave the expected result, loose and in a tar.
  The empty one and the one with old Mac line ends were refused, though in a tar the message blames an extent.
- N2143: six repairs of a commit, with one origin damaged and the other's packs deleted, from raw, qcow2 and zstd, and with `--early`.
  Its own bytes passed as overlays and through a pipe. Five inputs with other bytes or a wrong base were refused.
- N2142 under `--warm`, which now has a script. It takes about 37 s, since it twice waits for an origin's roster to settle.
- X118: writers of a loop device and of its file were found, and a reader barred nothing.
- X71: a nearly empty disk of 2 GiB passed as zstd and as a packed tar.

N2140 and N2144 were only read, and their scripts run.

## Changed tests

All three are as strict as before. N1143's script and `TestAPartitionThatIsWrittenThroughItsDiskIsRefused` hide their writer, so only the
second reading can pass them. `TestAPendingTagThatHasBecomeANameIsPassedOver` keeps its checks and adds one.

## Leads

- Nothing was tried in a farm of mixed releases, or with an image from before 0.5.0, whose repeat now takes N2143's path.
- A backup that is known only by its name, such as `root.vbk`, seems to count as a companion of a larger disk.
- X71's early judgement may refuse a packed tar of flat extents above 256 GiB, if empty extents come before the first.
