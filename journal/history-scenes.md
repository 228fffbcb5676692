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
