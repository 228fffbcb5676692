# Finding tests that usually pass

Three full runs of `.ci/run` in a row each failed on a different test. A rerun is a poor way to find the next: the suite takes 54 minutes
of processor time, and such a test seldom fails.

| Way to look | What it found |
|---|---|
| Repeat the packages under `internal`, shuffled, with 2 and 32 threads, with and without `-race` | Nothing but tests that hung when started with SIGINT ignored |
| Run `test/e2e` ten at a time on 3 cores | `TestWatchingAStorm`, since an origin does not count an older host's reads before its first sample |
| Plant delays in the product | The four below, each within a few runs |
| Set `GOMAXPROCS=32` for tests of real processes | A false alarm. The nodes inherit it, it overrides their own cap, and one went over its memory |

The delays were planted with `go build -overlay`, passed in `GOFLAGS` so that the tests' own build of the program had them too. One time in
three, a daemon's start, a check-in's start or end, a report, an update of the roster, the saving of a state file, or an origin's retry of a
call to another slept for a random time. The longest was 0.1 to 2.5 s, depending on the place.

| Test | What it took for granted |
|---|---|
| `TestOperatorsDay` | That the origins serve, and have heard from a host, once that host serves |
| `TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal` | That the origins know of a host's stop once its process has ended |
| `TestAReleaseGoesOutWithAnOriginDown` | That an origin which holds every image answers for tags. It must first reach the other itself |
| `TestStorms`, with `--warm` | That placement, which waits a second for the roster to settle, ends before the storm |

In each the product was right, and the test now waits for the event that it needs.

## The gate

Its tests used real sockets, so a client that waited 0.5 s for a processor was a stranger. They first got the machine to themselves. Now the
turns are tested over pipes on `synctest`'s clock, with real handshakes whose pace the test sets. Eight planted faults in the listener each failed them.

## A look at damage that also mends it

`TestDamageThatAReadFindsIsMended` failed about once in a hundred runs under the race detector, because it found no damaged piece. It
asked the origin's own store, which tells the copier of what it finds, and the piece was sometimes mended before the answer was made:
the folder then had one more pack, of one piece. The origin was right. The test now asks a second `Store` on the same folder, so the
read is what finds the damage, and it asserts the same. That passed 224 times of 224.
