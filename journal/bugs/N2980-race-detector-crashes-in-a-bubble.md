# N2980: the race detector crashes in a test on the virtual clock

## How it showed

In the second whole run of CI on the virtual clock, one test of the node ended under `-race` with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. Its own code had found nothing wrong.

## Cause

It is in Go 1.26's runtime, and [Go's issue 78156](https://github.com/golang/go/issues/78156) has the same title. A goroutine that receives from a timer which is already due runs that timer itself. Outside a bubble it
borrows its own processor's context of the race detector for that. Inside one, every timer uses the bubble's single context (`unlockAndRun` in `runtime/time.go`), so two threads can be in it at once.

Eight goroutines that each wait for `time.After(0)` in a bubble crashed in 10 runs of 10 on eight threads, five times with that very line, and in none of 10 on one thread.

## Fix

Under the race detector, `bubble.Test` gives its process one thread. The detector reports accesses that nothing orders, whether or not they overlap, so it still works. The same tests also run without the detector, on all threads.

The cost is that code which is sized by the number of threads meets the detector at its smallest size in these tests. The tests of `disk/nbd`, `disk/await` and the lab still run it with several.
Repeating a test whose detector crashes was not chosen, since that is a rerun until it passes. Patching the runtime in CI would tie the project to its source.

Tests that call `synctest.Test` themselves, as they did before 0.7.0, can in principle meet the same crash. None is known to have.

## Test

`TestTimersThatAreDueTogetherAllFire` in `test/bubble`.
