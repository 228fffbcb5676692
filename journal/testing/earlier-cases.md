# The earlier bugs' scripts, and a second reading of the new harness

The tester was a model that had written neither the fixes of 0.7.0 nor [the harness](../one-harness.md). The machine was crowded.

## Finds

| What happened | Outcome |
|---|---|
| [N2890](../bugs/N2890-emptied-store-taken-for-copy.md): a store that was emptied under its origin was taken for a copy | Fixed |
| N1621's script went with the support for 0.4.0, so no rolling upgrade had origins at two sites | It is back, from 0.6.0 |
| A script passed if it called `wrong` in a subshell or a pipeline, and then exited 0. No script was seen to do so | The runner fails it, and has a test of ten endings |
| `TestPublishersReadersAndCollectorsTogether` had come to excuse a collection that gives up | It also runs on a virtual clock, where it excuses none |
| N1506's script would not have noticed that its second program had died | It does |

The store's test could not simply move to the virtual clock. Its publishers never sleep, so the clock would have stood still, and each
collector would have run once. With 10 ms for each sync of a folder, three runs had 19 to 22 collections, beside 14 to 16 on the real
clock. It takes about 30 s under the race detector, on crowded cores.

## The bugs' original scripts

These are the 356 scripts with which the bugs were first shown. They ran on 477d0d32 and on a6514356.

| Scripts | What they do on a6514356 |
|---|---|
| 329 | They hold unchanged. N2601's also holds under Linux 6.12, where 0.6.0 fails it |
| 7: N32, N35, N41, N79, N82, N83 and N88 | They boot a bare name without a majority, and hold with `--stale-ok` |
| 4: N1621, N2606, X108 and X170 | Their set-up is now refused by design. A script in `test/system` has the same steps under the new rule |
| 1: N90 | It ran out of time in the crowd. Side by side, it took 55 s and held, and took 53 s on 0.6.0 |
| 15 | They show a known issue or a stated limit |

A script can also hold because the program now refuses its first step. So the 326 scripts of fixed bugs ran on 0.6.0 too, and their
last lines were compared. Only X172's has changed in that way, since a socket now refuses writes beside a mounted file.

## What held in the second reading

- Of 0.6.0's 1,981 Go tests, 31 names are gone. Four were the old runner's, 17 were renamed, and the other ten were replaced, or went
  with their mechanism. No test has moved out of the race detector's packages. Subtests were not compared.
- Of its 450 scripts, 19 are gone, each with a named replacement. The numbers in each remaining script (waits, sizes and limits) were
  compared by a program, and 14 scripts with differences were read. No verdict's limit had grown in those.
- The lanes run every package that they ran, with and without the race detector.
- The three tests of orders that arrive late all fail when their guards are taken out.
- `platform/network` adds one call through an interface when a socket is full. A read meets `longlock` only when it refreshes a store's table.
- The locks that were added after the move to the virtual clock, in the packages that run on it, are not held through a wait.

## Not settled

- X170's script ends before its kill, on 0.6.0 too, because the second store keeps its log. It checks only that.
- The whole of `test/system` was not run here with the stricter runner.
