# Scenes for jobs' files, backups and early publishers

The history check passed on 0.5.0, whose testers then found lost data in `run --commit`, `gc` and `backup`, and late reads beside an early
publisher. Its workload never made those requests together.

| Option | Verdict |
|---|---|
| Add the requests to the random run | Tried and dropped. The run failed by chance, as when `images --check` never passed beside steady uploads. The changes that steadied it also excused real faults, and let a run pass with no successful `--warm` |
| Staged scenes, with the same recorder and checker | Chosen. Each needs its requests to have succeeded, and the random run is as it was. They do not mix these requests with random faults |

A restore gives a record two histories: the one that it ends, and the one that goes on from the backup. The rules on names, tags and stores
judge each as it stands, so a backup needs no model of its own.

## What they show on 88dce62a

Today's `test/history` was copied over that of 88dce62a, except for `build_test.go` and `testdata/origin.go.txt`, which patch the product.
The former got today's lines for `PlantedPause`, and `backup` went without `--key`, which 0.5.0 lacks. Each scene ran once, several at a time on 5 cores.

| Scene | Report |
|---|---|
| `JobsThatCommit`, in all three forms | Promise 5: `run` "published a disk that had failed its guest", and "published its disk after a cancel" |
| `GCTakesOnly`, six scenes | Promise 6: `gc` "removed or freed rc0", and what needed it failed |
| `GCTakesOnly` and `ABackupRestores`, the absent host | Promise 4: its guest's read had no answer in 120 s |
| `ABackupRestores`, the origin that is behind | Promise 7: after the restore the tag had its old image, and a removed name was back (X111) |
| `ABackupRestores`, a running and a killed early upload | No backup succeeded in a minute (N1614) |
| `ABackupRestores`, the other five | As in `GCTakesOnly`, so these show nothing more about 0.5.0's `backup` |
| `SafeImages`, slow | The slowest read took 19.5 s (N1610), where today's took 0.02 s |
| `SafeImages`, dead behind a cut link | Promise 4: 6.2 s, where today's took 0.01 s |
| `SafeImages`, killed | It passed, with 0.13 s. The origins see those connections close |

## Wrong guesses

- The slow publisher first had 2 Mb/s. It lost its connection within seconds and exited 75, so the scene had no slow publisher for long.
- A scene took "the log has two images" for "the early name is bound". With more images in the farm it killed the publisher too soon, and blamed `gc`.

## Images with parts

The same choice was made again: two staged scenes, and no new randomness. A part needs no model of writes, so the record has only a hash for each
64 KiB that a reader got, and the rule compares it with what was published under the reader's digest. The reads wait without limit by design, so they
have no deadline, and no busy machine can make them late.

A read proves nothing about the origins if a host or the kernel has its pages. So the hosts' caches are emptied before each step's read, and the
job that lives through the steps reads a new stretch of its memory each time.

| Planted bug | Report |
|---|---|
| The memory is served 64 KiB too far on | Promise 1: "got another block of rc0 memory as block 7" |
| A restarted node answers the reads that it inherits with zeros | Promise 1: "got zeros as block 32" |
| The store sees only the disk of a live image | Promise 6: "origin0 lacked rc1", once `gc` had freed rc0 |

The last is planted in the store's reading of an index, and not in `gc`'s marking alone, because the guard reads the indexes again before each deletion.

The scenes found no wrong byte and no loss. They found [N3640](bugs/N3640-stall-hides-the-part.md), a message that lacked the part's name. The first guess
for that was the kernel's reading ahead. The scene with the planted zeros hid it, since its short `--read-patience` gave a second trouble that had the name.

They then passed 19 runs of 19, three at a time on four cores of a machine with a load of 40 to 60. Three of those had two cores and a PID namespace.
The longer scene took 16 to 24 s.
