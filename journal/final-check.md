# The final check

The first sections are about the first release. [The last](#the-second-release-at-20ca64e) is about the second.

The promises were listed again from the design and the docs, by a model that wrote none of the code or tests, before it read
the [history check](history-check.md). Then the README and the operator's pages were followed in a fresh clone.

## What the history check let through

| Gap | Now |
|---|---|
| A read lost its deadline if two hosts failed at any time during it. A long stall runs into the next fault, so it excused itself | Only faults at the same moment, within the read's first 2 s, count |
| Any slow attach, or any on a failed host, could return a removed name, however old the removal | Excused only until the host and an origin have been sound for 5 s |
| A write that a restart cut off could surface at any time, even over later writes | A later acknowledged write must cover it |
| Nothing checked that `gc --keep-last` spares the name of an image in use | Checked, for VMs attached outside faults |
| No VM's name was used twice | Half of the VMs reuse one |
| After a cache was damaged, only ten advertised pieces a second were asked for, and no planted bug tested the recheck at start | They are asked for in order, 320 a second. A new planted bug shows that this catches it |
| An origin could lie for its 3 s while nobody fetched from it | It lies until an image that no host has is published |

The check still leaves out FUA, block status, several connections to a disk, and read-only, kept or limited disks.
[docs/promises.md](../test/history/README.md) lists what it does not see.

## Two earlier changes to tests

**"Put a lie in front of a guest for certain when the hash check is skipped" (52dec2b).** The assertion and the run without planted
bugs were unchanged, so the product was judged as strictly. But the planted bug proved less: that the checker knows a wrong byte,
no longer that a real run's lies would expose a skipped hash. Tried with those lies alone, the bug broke no promise in 1 run of 10.
That is the last gap above. Both forms are now planted; the second was caught in 143 runs of 143.

**`TestBothOriginsAreGone` waits for the saved roster and image names.** That is less strict than its first draft, which was never
committed. A host killed within 2 s of learning either, and back while every origin is down, lacks it until an origin returns.
No byte is wrong, and the numbered promises do not cover it. Closing the window would put a sync into `attach`, so the wait stays and
docs/hosts.md now states the limit.

## The soak

`TMPDIR=/dev/shm go test ./test/history -v -timeout 30m -soak 20m -seed 2`, once, at 0464f8b, as root, on 28 cores of an AMD EPYC
virtual machine whose other 4 were busy. It passed. It had all the changes above but the last,
though hosts did shun a lying origin 245 times, and it came before the fix to the store below.

| Figure | |
|---|---|
| Faults, VMs | 540 and 3,004, in 20 min 19 s |
| Reads | 2,403,108, none wrong. 1,710,854 had a deadline during a fault, and 338,796 had none |
| Slowest read with a deadline | 1.62 s. Its cause was not recorded |
| Writes | 563,014; 48,896 were flushed and then met a power loss. None was lost |
| Advertised pieces that met a power loss | 77,228 |
| Publishes; removals; attaches of removed names | 366; 295; 506 judged, all refused |

| Medians by quarter | Memory, MB | Descriptors |
|---|---|---|
| A host | 192, 201, 204, 203 | 58, 61, 60, 60 |
| A host with a 4 MiB cache | 193, 200, 204, 204 | 58, 58, 57, 58 |
| An origin | 62, 70, 71, 76 | 74, 74, 79, 74 |

The origin is within the limit, but had not levelled off. It remembers 10,000 ended VMs, which may be why; that was not examined.

## A publish that could never finish

With origins that lied for longer, to hosts that skip hashes, nothing was published for a minute in 1 run of 12, and then for 25 s in
2 of 92. The first guesses, a wrong exit code or a deadlock between leases, were wrong: 94 publishes under killed origins all ended well.
The commands' errors showed the cause. A host believed a false index page, and asked for a name with one bit changed. The store keys
pieces by half of their name, so it read the sound copy, saw another hash and marked that copy as damaged. `publish` was told that the
origin had the content, and binding that it had not. A passing read error would have led to the same loop. Both halves are fixed in cd8a844.

## As a newcomer

A fresh clone, a user without root, empty Go caches, and 2 cores.

| Step | Took |
|---|---|
| Fetching modules from a nearby proxy; building | 2 s; 28 s |
| `go run ./cmd/swarmboot demo`, once built | 13 s, with a slowest boot of 5.9 s |
| The README's test command, at 6c6a39f, with a warm build cache | 6 min 47 s: 1,113 passed, 12 skipped for want of root, and 2 tools that need a flag |

| Found | Fix |
|---|---|
| The test command failed. `TestWarming` capped background traffic at 1 KB/s, and warming on publish had since come under that cap | The host that must warm has no cap. The assertions are unchanged |
| With the deployment guide's config file, `publish --store DIR` ignored DIR and bound the name on the farm | A typed `--store` wins |
| `--origins` naming a host gave a TLS alert and exit 75 | It says so, and exits 1 |
| `--cpu-profile` needed its folder to exist | It makes it |

Not tried: systemd, libvirt, installing the package, and the benchmarks but `publish.sh`. `verify` can print "checked 1 image: 2 damaged",
since its total leaves out removed images that are in use.

## After the scheduler changed

"Do not let hedges fetch a second copy from an overloaded origin" (5f1f28b) came after all of the above. So
`TMPDIR=/dev/shm go test ./test/history -v -timeout 12m -soak 7m -seed 5` ran once at that commit, as root, on 32 cores shared with
other tests. It passed.

| Figure | |
|---|---|
| Faults, VMs | 187 and 1,075, in 7 min 12 s |
| Reads | 836,822, none wrong. 601,046 had a deadline during a fault, and 115,607 had none |
| Slowest read with a deadline | 1.025 s |
| Writes | 195,931; 22,931 were flushed and then met a power loss. None was lost |
| Last quarter | Both hosts 200 MB, with 59 and 57 descriptors; the origin 67 MB and 71 |

Reading the change found a case that the soak does not deal: an origin names a holder that answers pings but sends nothing.
The scheduler alone, with scripted peers and a simulated clock, took this long for one piece:

| Fetch | At 3ed7941 | At 5f1f28b |
|---|---|---|
| A guest's read; origins answer in 1 ms | 0.22 s | 0.80 s |
| A guest's read; origins answer in 50 ms | 0.31 s | 1.35 s |
| Prefetch | 3.0 to 3.1 s | Not done after 10 minutes |

A read that lacks an index page fetches it before the piece, so two such waits could pass 2 s. That was not seen on real processes.

The change to `TestWarming` (98a28b2) left it as strict. The host that lost its cap fetched 74.8 MB before the release,
and 74.9 MB with the cap (one run each), so background fill does not help it pass.

"Bound the wait for a holder that an origin named" (90ce929) fixes that regression: the table's cases take 0.22 s, 0.71 s and 3.0 to 3.1 s,
and its test fails on the scheduler of 5f1f28b. With an origin 200 ms away a read takes 1.20 s, so two such waits could still pass 2 s.
`TMPDIR=/dev/shm go test ./test/history -v -timeout 5m -soak 3m -seed 9` ran once at that commit and passed: 83 faults and 438 VMs in 3 min 9 s;
361,818 reads, none wrong, and 616 ms for the slowest with a deadline; 85,129 writes, of which 8,884 were flushed, met a power loss and were kept.

## A late read at 90ce929

A default run (seed 865907087) then found one read of 2.014 s; [routing.md](routing.md) has the case and the change, a2a8dba. The same seed
gave 411 ms afterwards. A seed does not fix the timing, so one pass does not prove the cause. The scheduler's author made that run.

## The second release, at 20ca64e

A model that wrote none of the product listed the promises from the design and [the docs](../docs/promises.md), and matched each to a record
of what clients sent and got back while machines failed.

| Promise | What is checked against the record |
|---|---|
| 1, 3, 5: right bytes, private writes, kept writes | Each sector of each read, against the image and the guest's own acknowledged and flushed writes |
| 2: honest advertisements | Each advertised piece, against the answers to requests and what a power loss left |
| 4: timely reads | Each read's time, against the faults at that moment |
| 6, 7: kept images, fixed names and fresh tags | Each `attach`, and each store after a fault, against the commands that had been confirmed |
| 8: flat memory and descriptors | Samples of three daemons that never restart |
| A failure may cost time, but never a right answer or confirmed data | All of the above, under kills, pauses, cuts, restarts and power losses |
| An origin with an old or empty disk catches up before it answers | 6 and 7, also while the other origin is paused, and one scripted case |

Each of these ran once at 20ca64e, side by side, as root, on 4 to 7 cores of a shared 32-core machine. The times are only for orientation. All passed.

| History check | Faults | Reads, none wrong | Slowest with a deadline | Writes | Flushed, and kept through a power loss |
|---|---|---|---|---|---|
| `-seed 21` | 29 | 73,621 | 0.39 s | 14,031 | 762 |
| `-seed 22` | 29 | 70,140 | 0.17 s | 13,483 | 414 |
| `-harsh -seed 23` | 38 | 316,905 | 1.18 s | 55,084 | 509 |
| `-soak 8m -seed 6` | 191 | 336,645 | 1.30 s | 60,300 | 3,720 |

In the harsh run 15 reads failed after a minute without origins, as promise 4 allows.

| Other check | Result |
|---|---|
| `test/faults` | 21 tests, none skipped |
| The 23 scripts that each show a fault of the first release | All hold |
| `packaging/check-upgrade`, from de13a33 | 2,518 writes and 5,036 reads with no error, and both disks right. It took 20 minutes on 4 cores |
| `.ci/run` | 16 min 35 s on 5 cores, and 54 minutes of processor time. It was not timed on 2 cores, where it would take over 20 minutes |

### What failed on the way

| Run | Failure | Cause and outcome |
|---|---|---|
| The soak, at bdf31fb | `gc` exited 1 after every fault had ended | `gc` refused to work while a spared image had a damaged index page, but `verify` repaired only images that a host had reported in use. With a host down, no advised step helped. Fixed in 20ca64e |
| The same | The origin went from 76 to 113 descriptors, although it [now closed idle packs](history-check-gaps.md#runs) | A fault of the check, described below. Fixed in e9983da |
| The soak with that fix, before 20ca64e | A host went from 64 to 86 descriptors | Not fixed, and probably no leak. See below |
| `.ci/run`, at e52a5dc | Under `-race`, 5 of 400 members were closed as strangers | Their handshakes probably outlasted the gate's 0.5 s. Since f03683c the turn stretches, and the test is unchanged |

**The check had hardly tested `gc`.** It rebuilt a node's folder at each restart. A node that finds new inodes takes its data for a copy and becomes a new
host, so the origins spared every earlier image for the old one. The stores only grew, and an emptied origin's copying opened all their packs.
The earlier guess, that failed uploads piled up, was at most part of the cause. With the inodes kept, `gc` removed 77 images in a soak instead of 8,
and the origin's medians by quarter were 52, 54, 52 and 51 descriptors. The mistake did some good, since those absent hosts exposed the fault in `verify`.
Random runs no longer have such hosts, so only `e2e.TestVerifyRepairsAnImageThatIsSparedForAHostThatIsDown` guards it.

(Replaced in [third-check.md](third-check.md).) **The soak's test of a host's descriptors is noisy.** In the run that failed, the count kept returning to between 50 and 60. A disk with an overlay limit
has small segments, and keeps up to 56 open until it is detached, so a quarter's median depends on how many such disks it had. In the final soak, that host's
medians by quarter were 49, 57, 56 and 55 without its disks' files, and 4, 8, 6 and 18 for those files. The limit was left as it is, so a soak
can fail this way again, and the final pass does not show otherwise. Closing idle segments, as the store closes packs, should remove the noise.

### Replies by reference

Since f0ebb52 a socket can hold a reply's pages after their loan has ended. Reading the change found no way to a wrong byte, a hang or a leaked descriptor.
With a planted bug that reuses such pages, `faults.TestDeepQueuesOnLittleMemory` passed 2 runs of 2. The new
`TestAnUnreadReplyOutlastsItsPiecesEviction` failed 5 of 6; in the sixth, new memory was probably dear, so that nothing went by reference. Both tests passed
3 runs of 3 on a build that passed six loans in seven by reference, and cut the limit on decoded pieces as low as a sixty-fourth every 0.4 s.

### As a newcomer

These ran in a fresh clone, as a user without root, on 2 cores of a busy machine. Installing the package was left to `packaging/check` and `check-upgrade`.

| Step | Commit | Took |
|---|---|---|
| The demo, with empty Go caches | e52a5dc | 60 s |
| The README's test command, which passed | e52a5dc | 14 min 6 s |
| `packaging/release`, for two architectures | 7c17c85 | 1 min 46 s |

The README had no step that installs the program until 7c17c85. Its five commands then worked as written.

### After the change to patience, at c8bb830

**ce48e7e broke promise 4, and only a new simulation showed it.** In a farm of 10 hosts, one host's link crawled for 2 to 60 s, and a neighbour paused or
crawled up to 30 s after the repair. The host's usual lag stayed high, so it trusted that neighbour for up to 5 s. Its guest kept 16 reads of 256 KiB in
flight. Only reads that began after the repair counted.

| Code | Runs with a read over 2 s, of 400 | Slowest read | The same with an origin paused too | Slowest read |
|---|---|---|---|---|
| The earlier cap of 600 ms | 0 | 1.83 s | 192 | 3.55 s |
| ce48e7e | 197 | 7.23 s | 354 | 9.86 s |
| c8bb830, where a prompt pong resets the usual lag | 0 | 1.62 s | 0 | 1.44 s |

A reset by hosts' pongs alone still gave 6.5 s. The reset in c8bb830 was chosen on these same runs, so they are no independent test of it. It has a cost: where
hosts are slow but an origin is quick, patience no longer grows, and the scenario `starved-farm` was changed to have slow origins too.

Each of these ran once, side by side, on 8 cores of a 32-core machine, or 16 for `.ci/run`. The times are only for orientation.

| Check | At 5a932ee, with the code of ce48e7e | At c8bb830 |
|---|---|---|
| `.ci/run` | Passed in 10 min 31 s | Passed in 11 min 28 s |
| The history check, and its slowest read with a deadline | Seeds 32 and 33 passed; 0.22 s | Seed 34 passed; 0.24 s |
| `-harsh -seed 31` | **Failed** on promise 3; 710,637 reads; 0.82 s | Passed; 659,980 reads; 0.90 s |
| The 23 scripts | All hold | Not run |

(Overturned by [commits-stay-put.md](commits-stay-put.md): the product leaked too.) **The harsh failure is very probably a fault of the check, and is not fixed.** Three hosts advertised one key that the check held for a guest's write.
Replaying the seed's requests found that write: an aligned 4 KiB, exactly over a lone block between holes of the large image. The key is that of its zstd piece,
which is what `commit` would publish, and the check keeps a committed disk's writes on its private list. That run kept no timeline, so the commit itself
was not seen. The later pass shows nothing about it, since timing decides which disks are committed. The check should excuse a key only if it is a piece
of an image committed from that guest's disk. Until then a harsh run can fail this way again.
