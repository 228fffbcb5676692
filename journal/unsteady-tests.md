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

## The second search: margins, and crowded cores

Three more full runs each failed on a different test. This time the scripts and the tests of real farms were read, the distance of each logged figure from its
limit was noted, and two to four lanes ran at once on the same 8 cores. Crowding stretches the tails, so it found in minutes what CI meets once in dozens of runs.
Two of the causes were bugs in the product.

| Test | Cause | Fix |
|---|---|---|
| `TestPromisesHoldUnderFaults`, seed 166504186: `rm` found no majority with one origin down | **The product.** The witness had been cut off for 3.5 s. TCP then resends only at 6 s or later, and the log repeated its calls on that connection. So the witness lost its seat after the cut had healed | The log has a connection of its own, and closes it when a call times out. Cuts of 3.49 s changed the seats 9 times of 9 before, and 0 of 9 after |
| `TestANodeKeepsToItsMemoryUnderManyBusyDisks`: 197 MiB of 192, where 155 is usual | **The product.** Reads wait for a turn at the cache, and gave up after 250 ms, which is meant for a slow disk. Short of processors, hundreds gave up at once, and each took a buffer and a decoder | They give up only if the queue has almost stopped, and decoders are bounded too. While heap profiles were taken on crowded cores, 5 of 14 runs were over before (up to 239 MiB), and none after (up to 163) |
| X33 was "gone" | The script left the store its `sums`, one page for each pack, which an origin gives up for room. Three pages were enough and two were not, and the number of packs depends on a race. It passed 5 times of 6 | The script keeps only packs and records. The bug stays open, since such a store has nothing to give up |
| `TestPlantedBugsAreCaught` | In four random runs, `serve-overlay` was caught 4, 2, 6 and 0 times, and one lost write only once. Guests offered every eighth request to the observer, but writes have fixed places in a round, so some guests offered none | Writes are sampled by a hash. Each bug has a scene in which it must do harm, and the scene must keep the promise without the bug. A power loss there takes all that is unsynced, where a random one keeps everything one time in six |
| `TestAFailedCommitStaysOffQuietHosts` | The planted bug had half a second to show. Found by reading | The commit lasts until it has |
| `TestAThousandHostsInABrowser` | Under the race detector a list of 2,000 VMs took 1.5 to 2 s to render, and the page waits for 3 | Each address is rendered once. The times that the test logs are now the browser's alone |
| `TestAnEmptyOriginWithNoPeersHeedsAHostOfSeveral` | Not reproduced in 627 runs with pauses. Its publish could begin before the origin had founded its log | It waits for that |

CI no longer shows that a short *random* run finds the hosts' planted bugs. `-unstaged` still does. Going on with the random load until a bug is caught
was weighed, but that is a retry by another name.

### What is still near its limit

| Test | Measured | Limit | Why it stays |
|---|---|---|---|
| `timed/n760`, which has since left CI for a test on the simulator | 1.45 to 1.79 s in 12 runs on quiet cores. On crowded ones 6 of 11 runs were late | 2 s | Its guests get just their reservation, which takes 1.05 s, and finding the crawling origin adds the rest. The process that delays its packets now has real-time priority. With that, 1 of 4 crowded runs was late, at 2.05 s, beside 2 of 4 without, at up to 5.4 |
| `fixed/n1105` | 1.51 to 1.70 s in 7 crowded runs | 2 s | Its link alone needs 1.2 s |
| The history check's slowest read | 0.60 to 1.63 s in 10 crowded runs | 2 s | An earlier read of 3.2 s did not come again, and is unexplained |
| `test/faults` with a silent origin | Up to 1.28 s on crowded cores, and once 2.11 s on overloaded ones | 2 s | CI gives it cores of its own. `TestTheOnlyHolder` took 0.83 s |
| `TestWarming` | A cold host fetched 52.4 to 55.1 MB in 20 runs, and a warm one at most 12.7 | A quarter, so the cold host needs 50.7 | It counts bytes, and one core gave the same |
| The peaks of memory in `test/faults` | Up to 236 of 256 MiB, and 233 of 256 MB, in 8 runs | The budget | A node fills its budget on purpose |

With well under one core for the whole package, five tests of `internal/origin` time out under the race detector, as the product's own calls do.

## The third search: new tests

This one covered the tests of outages, the live page, revocation, backups, the fleet, labels, standalone runs, the examples and the worker pool.
Each was read, and then run on crowded cores in three ways: plainly, with delays planted as above, and while a script stopped random processes
of the farm for up to 2.5 s. The stops found nothing in 256 runs. The delays showed faults in five tests, and reading found the rest.

| Test | What it took for granted | Found by | Fix |
|---|---|---|---|
| Four tests that keep the live page over a restart | That port 7479 was free on the origin's IP address. Rigs claim an address and a port together, so two share the address once in 250 times | Reading | A rig has a spare address |
| `TestHostsBootWhatTheyHaveOnlyHeardOfWhileTheOriginsAreAway`, `TestAWitnessIsAddedToAPairAndRetired` | That both origins listen once the hosts serve | A late start | They wait for the origins, as does all of `test/faults` |
| `TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal` | That `forget` takes a host as soon as `farm` stops counting it. The check-in ends a moment later | A delay in that moment | It repeats `forget` |
| `TestAPauseOfTheOriginsIsBlamedOnThem` | Nothing. **The product** let a report on an abandoned check-in replace a newer one. It lacked the VM, which `farm` then listed twice, once as ended | A delay of reports | While a host has two check-ins, an older report is dropped |
| `TestHostsShowsTheFleetAndWhereAnImageIs` | That each `hosts --image` asks the hosts anew. It joins a round that is under way, which may have a paused host's last answer | A delay of replies | It waits until that answer is gone |
| `TestTheCIMachineDrainsAHost` | That both origins know the hosts' names once one does | Reading | It asks each |
| Tests that pause a daemon | That it has stopped when the signal has been sent | Reading. No node answered in 150 tries | `Pause` waits for the stop |

The key that expires 4 s after it is made is no risk: its test also passes when the node starts 5 s late.
Two more tests failed only because the planted delays added up to their time limits, and are unchanged. They are
`TestARestartPausesQEMUBrieflyAndLosesNothing`, and `TestTheRunbookRunsAsWritten`, which normally takes 11 s and gives each script 120.

One gap in the product stays. `drain NAME` goes on to the next origin after a refusal. If hosts share a name, and one origin has so far heard only one of them
report, that host is drained. This is from reading the code.

### Two false leads

- **A first `publish --warm` takes 15 s.** A roster is complete only 15 s after its origin's start, and a warming cannot call all hosts warm before that.
  Begun 1, 8 and 20 s after the start, a publish of 4 MB to three hosts took 14.1, 7.2 and 0.6 s. With 0.4.0 it took 14.3, 7.2 and 0.5 s.
- **A test machine had 23,000 empty files in `/dev/shm`.** They are [seals](unsure-clients.md). A node removes its seal when it stops, and reuses it after a kill.
  But every rig ended by killing its nodes and deleting their folders. It now removes their seals too. A script or test that kills a node and wipes its folder still leaves one.

## A verify during an early upload

`TestPromisesHoldUnderFaults` failed with seed 640820560, since `verify` could not repair rc28 on a damaged origin: no origin had 50 of its pieces. The checker took every failed `verify` for a lost image.
But rc28 is published with `--early`, at about the time of the fault, and the origin's death ends such an upload with the name bound and pieces unsent. `verify` is then right to fail. The run kept no
timeline, so this is inferred. The image was whole seven seconds later, and a staged early publish that is killed gives the same message.

The checker now excuses a `verify` only if every image that it names had an early publish, and was not yet known to be safe. That would have hidden a neglected repair of such an image.
So the rig now also looks at the other origin, and `verify` is excused only for pieces which that one lacked too. `TestVerifyDuringAnEarlyUpload` shows both outcomes.

## A receipt that the journal did not know

`TestNamesAndTagsHoldUnderMembersFaults` failed with seed 535904769 in the rig itself: a power loss could not replay the origin's opening of a pack's receipt, which the model of its disk lacked.
The origin had just been stopped so that the test could search its store. That search used an ordinary `Store`, which writes receipts, past the journal. It now cannot.
The cause was found by reading. `TestASearchOfADamagedStoreKeepsItsJournalSound` later reproduced it 3 times of 3 without the fix, and passed 20 of 20 with it.

## The fourth search: two cores, and a soak

At 61b59f51 all 84 packages passed on two cores, once each, dealt over four pairs of cores. Their times add up to 56 minutes, and each may take 30. The slowest were
`test/history` (16:22), `test/e2e` (14:04), `test/known` (8:26), `test/faults` (5:34) and `internal/node` (2:14).

The history check then ran for 65 minutes, mostly as two runs at once on eight cores. The whole lane ran 5 times, and only `TestNamesAndTagsHoldUnderMembersFaults` failed.
With its runs alone, that test failed 4 times in about 50. In each the product's answer was right.

| Runs | Cause | Fix |
|---|---|---|
| 2, one with seed 291812362 | A second publish of the same bytes made an image safe, which moved the first one's tag. An operator moved it on, and the first publish then said that it pointed elsewhere. The checker took that for no move at all | It allows a move while the image is unsafe, if another replaces it before the publish ends. A staged scene and the three saved records failed before, and pass now |
| 1 | The witness had lost its vote in a long cut, and an origin failed 0.5 s after the cut had healed. The vote was not back, so two members were out where the record had one. The leader logged the seats | A long cut or pause now lasts until the vote is back, as a restart always did. Not staged. A vote that is lost just after the fault has healed would still go unrecorded |
| 1 | A publish of other bytes was refused a name whose index it could not read. That refusal has other words, which the checker did not know | It is judged as a taken name, so it is still wrong for the same bytes |

Three causes in 50 runs, two of them seen once, suggest that more remain.

### Thin margins

| Test | Finding | Change |
|---|---|---|
| N1105's script | On quiet cores its worst read took 1.55 to 1.62 s, and 1.65 to 1.82 with the bug put back, in four runs each. Three at once on two cores took 1.64 to 2.32, and 2.0 or more in 7 of 12. Its links have 2% to spare, and idle when an origin waits for a processor. The uplink's limit then overshoots and packets are dropped, but never doubling it was worse: 2.1 to 4.1 s beside 1.6 to 3.0 | It moved to `timed`. `TestTheVLANsOfOneCardAreServedInTurn` fails with the bug, and has no clock. CI no longer holds real processes to 2 s at 4.3 MB/s a guest |
| `TestWarming` | Placement brings the warm host all 12.6 MB that the release adds, and the boot needed 47.1. So the quarter held only while the cold host wasted 3.5 MB | The boot needs 61.6 MB, and what is fetched ahead has a bound of its own |
| `TestOneOrigin/falls_silent` | 0.77 s of 2, in one run on two cores | None |
| `TestTheRunbookRunsAsWritten` | 14.7 s in all on two cores, with 120 for each script | None |

### A soak on overloaded cores

Up to four runs of the history test and two of the origin's, those under the race detector, shared eight cores. The machine's load was about 200. [X158](bugs/X158-tests-on-overloaded-cores.md) has what was found later.

| Test | Failed | What is known |
|---|---|---|
| `TestNamesAndTagsHoldUnderMembersFaults` | 5 of 24 | Twice (once with seed 150950310), `tag` or `untag` exited 75 while only one origin was out, for the fault "old disk". `Quorum.checkMembers` called that origin no member. A majority was sound, so the product owed an answer. In three more runs a `publish --min-origins 1` exited 75 where it owed an answer: once on a reset connection, and twice for want of a majority. Those are unexplained |
| `TestOriginsPullEveryPieceFromAnEarlyPublisher` | 1 of 13 | A probe of the disk took over 10 s, so the publisher went on without that origin. Such runs took about 120 s |
| `TestAPulledPieceIsNotSentAgain` | 3 of 16 | In two, an origin reset a stream, and the pulls failed. Inferred: the test holds the disks, and on slow cores a request outlasts the origin's 20 s |
| `TestTheCheckFailsWhileAHostLacksAnOrigin` | 1 of 15 | Not examined |
| `TestAnOriginOnASnapshotFromItsLoneDaysWaitsForCallsAndThenOwnsUp` | 0 of 14 | |

One batch of the origin's tests also ran out of its five minutes. The window in `outlastSeat` was [closed later](bugs/X157-vote-lost-after-its-fault.md).

## Two cores again

At df1f1091 these lanes ran once each on two cores, which other work sometimes shared: `fixed` in 35 minutes, `history` in 19, `unit` in 16,
`faults` in 6, `known` in 3 and `lab` in 3. All passed but for [one script](bugs/N2410-du-meets-a-renamed-file.md). `test/known` has outgrown the
30 minutes that `go test` gave each package, so that is now 90. Each script keeps its own limit.

## The fifth search: delays in Go itself

Crowding found nothing new: only `internal/origin` failed, under the race detector with less than one core, where its calls time out. So the delays were planted
in the standard library, with `go build -overlay`. They then reach every package and every daemon, and cost no processor time.

| What was planted | What it showed |
|---|---|
| 80 ms between each fork and its exec | [N2501](bugs/N2501-a-job-holds-other-tests-descriptors.md) |
| A sleep before a lock, for each place at most once a second, of up to 0.5 s | [N2505](bugs/N2505-a-lease-outlasts-its-publish.md) and [N2506](bugs/N2506-a-late-check-in-undoes-a-forget.md), each once in about 25 runs |
| The same, of up to 2.5 s | [N2503](bugs/N2503-placement-gets-ahead-of-a-guest.md) and [N2504](bugs/N2504-an-early-lull-fails-a-test.md) |
| Stops of the whole test program, of up to 1.6 s | Nothing |
| Copies of the mount namespace that last 8 s, beside `test/e2e` | Nothing |

Reading found [N2500](bugs/N2500-a-loop-device-that-is-being-detached.md) and [N2502](bugs/N2502-a-freed-port-is-taken.md). A goroutine in such a sleep can also fail the check for leaks, which is a false alarm.

`TestHostsThatHaveBootedNothingFetchOneCopyOfAnUploadBetweenThem` is unchanged. With sleeps of up to 2 s it failed in about a third of its runs, in two ways. The guest got too much from the
origin, as hedged reads would. Or a root never fetched a few of its pieces, which was not traced. It passed 36 times of 36 under the race detector on crowded cores.

## A test that depended on its PID namespace

`TestTheNodesNextRunFindsTheMountsThatLast` took its own session's ID for a holder's. In a PID namespace whose session is led from outside, as in CI, that ID is 0. So it failed there every time, and never on a developer's machine.
`unshare --pid --fork --mount-proc go test` shows it. The test now starts a session of its own. The same run failed N213's script, whose likely cause is in [dropping-cards](dropping-cards.md).
That cause had to be inferred, since only the end of CI's output was kept. `.ci/run` now repeats each failure's first lines there.
