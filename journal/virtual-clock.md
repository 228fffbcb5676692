# The daemons' tests run on a virtual clock

## The problem

The tests of the origin and the node ran whole daemons on real sockets and real time. On a crowded machine the daemons' own time limits passed, and
a test failed although nothing was wrong. [Five searches](unsteady-tests.md) had each fixed some tests, and left the cause.

The measure here is a script that lets a test run for 0.1 s in every 2 s, which is called starving it below. All figures are from a machine with a load of about 100.

| Tests | Starved, on the real clock | Starved, now | With `-race` on shared cores, now |
|---|---|---|---|
| `internal/node` | 16 of 157 failed, two of them by running for over 300 s | 157 passed | 157 passed |
| `internal/origin` | 7 of the first 10 failed, in an earlier review | 221 passed | 221 passed |

Each figure is one run, and the starved runs differed in how many tests ran at once. The node's tests also passed with 1, 2 and 16 threads, and take 36 s on four cores.

## The design

`bubble.Test` runs a test under `testing/synctest`, whose clock moves only while every goroutine waits. Three things had to give way to it.

**Sockets.** A goroutine in Go's poller does not count as waiting. Package `platform/network` is the one seam, and `memnet` stands behind it in tests. TCP is in memory.
A node needs real Unix sockets, for their files, their peers' IDs and its own epoll set. So those stay the kernel's, and `memnet` polls them: at once when any
socket has been touched, and otherwise after a virtual pause of 10 µs to 10 ms.

**Mutexes.** A goroutine that waits for a `sync.Mutex` does not count either. If the holder waits for a later time, the test hangs, and that can depend on a race.
Hunting such hangs by repetition would have been the old problem again. So a scratch copy of the tree got a mutex that reports each place where it was held
while the clock moved, and every test ran on it. That gave 13 places, and a hang showed one more. A second pass, with random yields before each lock,
gave three that the hangs had hidden. Eight more runs of the 18 tests that hang a disk or freeze a connection gave none, and all passed.

| Lock | What was done |
|---|---|
| Twelve that are held while a disk is used, or through a pause | They are now a `longlock.Mutex`, which is a channel. So is that of a node's orders, which three tests hold |
| NBD's lock for replies | It is on the path of every read, so it stays. A writer that finds its socket full tells the network, and the client then reads without any time passing |
| The store's lock | It is only ever tried |
| A link's lock for writes | It is held up only by a test's frozen connection, and nothing was seen to wait for it |
| A TLS handshake's, which both the gate and the server take | Tests no longer stop a handshake halfway. A paused origin accepts nothing, and a line that holds back a write has its own TLS session with each side |

**Channels in pools.** One bubble may not use another's channel, and pooled zstd coders have some. Each test therefore has a process of its own, which costs about 0.1 s.
That also gives each its own ports.

The clock starts ten years ahead. A time that the kernel gives to a file is then always long ago, where with the real date it would be ahead or behind as the machine's speed decided.

## What lost

| Option | Why |
|---|---|
| The runtime's `faketime` build tag, which needs no seam and counts mutexes and sockets as waiting | Its clock never moved, and the node's tests that start a farm hung. From the runtime's source, that is because cgo's spare thread counts as running, and the race detector needs cgo. It also puts binary headers in the output. It was not tried without cgo |
| A variable for dialling in `platform/gate` (f9d24012) | It could not reach a node's listeners or its Unix sockets. Its network could also lose a connection that came while the listener closed |
| A delay on every connection, so that nothing takes zero time | Each handshake would hold its mutex while the clock must move. Two tests that need times above zero use `memnet.Distant` |
| A slow disk for those two | The store reads under a lock, and the test then hung by chance |
| Changing the runtime's table of what counts as waiting | Not tried. It would tie the tests to one release's internals |

## What it found

- [N2760](bugs/N2760-origins-ask-each-other-for-ever.md), in the product. A loop without a pause stops the virtual clock, where real time hid it.
- `TestANewImageFillsACacheThatIsFullOfWhatGuestsReadOfAnother` took for granted that the old image's placement began before the new one's. That held only because
  publishing was slow. It now waits for that.

## The other packages

All other packages of `internal` that wait on anything were starved once, with `test/formats`. That left out `lab`, the simulations, `image/source`, `image/publish`,
`image/profile`, `image/index`, `disk/overlay` and `origin/catalog`, which mostly compute. Of 70, 66 passed. The tests of `swarm`, `swarm/direct` and the piece server's pulls were already on the virtual clock by then.

| Test | Cause | Change |
|---|---|---|
| Two of `origin/raftlog` | The log's timers | The package's farms are on the virtual clock |
| `TestClosedClientIsNoLongerCounted` | `Close` waits for the server only briefly | The same |
| `TestAThousandHostsAreRenderedBeforeThePageGivesUp` | It held wall time to 3 s | It holds processor time to 3 s, and uses 0.14 |
| `TestPublishersReadersAndCollectorsTogether` | A collection waits 2 s for a gap between publishes, and then asks to be repeated | The test repeats it |

Property tests get a fixed seed from `RAPID_SEED` in `.ci/lane`. The simulations already had fixed seeds. A few tests still draw offsets for their load at random.

## What is left

- A new lock that is held through a wait can hang a test, perhaps only sometimes. The hung test's stacks show it, as the one wait that is not "durable". Nothing checks for such locks by itself.
- Work takes no time on this clock, so a timer never fires in the middle of a computation. Races between goroutines remain, and the history check covers the rest.
- `origin/commands`, `test/e2e` and `test/faults` run real processes, so no clock of a test can reach them. `origin/commands` passed starved, and `test/e2e` passed once with twelve tests at a time on four shared cores. The sleeps and time limits of the other two were read, and these still hold real processes to real times:

| Test | What it needs |
|---|---|
| `TestARestartPausesQEMUBrieflyAndLosesNothing`, `TestKeysRotateUnderLoad`, and `test/faults` | Reads within 2 s, which is the promise |
| `TestThePageTellsStormsApart` | That two attaches and a read take less than the second for which it holds up another guest |
| The script `jobs/example-job-ends-after-commit` | A boot within 90 s, which takes 25 on a quiet core. [N2235](bugs/N2235-script-waits-for-a-prompt.md) is still unexplained |

- Two tests of the swarm are about the kernel's socket buffers, and one of the node is about the kernel's file times. They stay on the real clock, and passed starved.
