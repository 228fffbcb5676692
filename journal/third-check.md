# The third check

A model that wrote none of the product listed the promises, gave the [history check](history-check.md) the faults that it had missed since
efbb8a3, and read the tests that had been changed. It follows [final-check.md](final-check.md).

## What covers each promise

| Promise | Checked against the record | In no record |
|---|---|---|
| 1. Right bytes | Each sector of each read, by NBD and vhost-user-blk | Block status; enlarged disks |
| 2. Honest advertisements | Each advertised piece, against answers and what a power loss left | Pieces of plans |
| 3. Private writes | Sampled writes, and now the exact pieces of failed commits | Users of one host (`test/e2e`) |
| 4. Timely reads | Each read, now also with origins failing in turn, full disks and busy loops | More than 10 hosts (simulation) |
| 5. Kept writes | Each write and flush against kills and power losses; each job's disk until it has gone | A lost file system (`node`) |
| 6. Kept images | Attaches and stores; now also what each `gc` freed, and what a replaced origin holds | The scrub's schedule; a forgotten origin; a clone at the same address (simulation) |
| 7. Fixed names, fresh tags | Each attach against the confirmed commands | Disputed names (simulation, `test/e2e`) |
| 8. Flat usage | Three daemons that never restart | Anything slower than the soak; the catalogue's bounds (`catalog`) |
| A full host can keep and detach; `gc` works on a full disk | Now: only writes, `attach`, `publish`, `commit` and `tag` may blame a full disk | A lack of inodes; a write that is cut short |

The largest gap was in promise 6. The check knew which names `gc` removed, but not which data it freed, and peers' caches hid a loss from the guests.

## The new faults

| Fault | How | Planted bug that it exposes |
|---|---|---|
| Origins in turn | Pause, cut or kill, 50 to 500 ms apart. Each turn is a fault of its own, so reads keep their deadline | None was planted |
| A clone | The host is killed, and its records start at another address with its inode numbers. `gc` runs | A folder keeps its ID |
| Replaced origins | `images --check`, an empty disk, the check again; then the other origin | Removed images are not spared |
| A failed commit | The command gives up between upload and binding, and prints its pieces' names | The upload is shown to hosts |
| A full disk | The journal of writes refuses growth beyond what the process has freed since | None was planted |
| Busy loops | One for each processor, for 3 s | None was planted |

The planted bugs found three mistakes in these additions. A VM counted as standing on its image only if a later read succeeded, which a lost image
prevents. A commit first gave up before its last batch was sent, so there was nothing to leak. And the leak was not seen on the loaded farm, though
only that first form was tried there. Hosts with busy guests put off early fetches, so the leak has a quiet farm of its own.

## What was found

**The check had not run since 878592a.** A planted bug's patch no longer applied, so every test of the package failed while building.

**An unsynced disk could be served stale.** It was real: see [unsynced-disks.md](unsynced-disks.md). It is fixed, and
`TestAJobsDiskIsRefusedOnceItsFileSystemWasLostUnderIt` fails without the fix.

**The origin that grew does not leak.** A harsh run showed it again, from 85 to 484 MB. With `GODEBUG=gctrace=1`, the least live heap in each 30 s
stayed between 3 and 13 MB from the image's upload to the end, while the peaks reached 430 MB. The peaks are plans. Guests keep handing in boots of an image with 1.1 million pieces,
and committing it. Alone, one compilation for such an image allocated 445 MiB in 0.7 s, and 1,068 MiB in 2.3 s if it inherited from another. A quarter's median says
only how often that happened. In this run a pause of 75 s also froze the origin at 461 MiB for half of the last quarter's samples.

So a harsh run now compares the origin's memory at rest, after the load, with the second quarter's lower quartile. At first that replaced the comparison of
medians, until [a review](#after-the-last-fixes) found it looser. Both now apply. The bursts themselves remain, and reached 872 MiB.
`readLayout` grows its slice by appending, and `refresh` compiles ahead for commits that nobody attaches. Those are the places to start. ([Since fixed](plan-costs.md).)

**Descriptors.** The count now leaves out one descriptor for each segment that an overlay still has. A second one, or one of a deleted segment or disk,
counts. The allowance is the same, on a lower base. Left unseen is only how many of its own segments a live disk keeps open, which `overlay`'s tests bound. ([Since tightened](#descriptors-again).)

## Tests that had been changed

| Test | As strict? |
|---|---|
| `TestAGroupNeedsNoRoot` | Stricter, as `TestAGroupsMembersHaveDisksOfTheirOwn` |
| `TestUnknownOptionsAndLargeRequestsAreRefused` | Stricter: its three bodies are still refused, among others |
| The planted bugs' patches | Yes. One followed a signature. The one for the mark is gone, since the product now does what it did |
| `TestTheLifeOfABadRelease` | Yes, for the new rule. It also demands that the data is freed |
| `TestCopiesOfAWholeDiskBecomeTwoHosts` | Yes. It clears the address so that the origins must still tell the copies apart |
| The simulation's excuse for seed 631 | No broken promise: promise 6 leaves out both a clone at the same address and a forgotten origin. The excuse covers every VM of such a twin that no origin has saved, so it is wider than that seed |
| Its excuse for seed 11235 | **A broken promise as written.** A removed name came back in a case that promise 7 did not list. No origin can tell that case from a new farm, so it is now listed. `--peers` prevents it |
| The excuse for committed pieces | Looser, as it must be, and now stated in promise 3. It excuses only pieces of commits that exited 0, but at any time and on any host |
| `sched`'s scenarios | Recordings, so they set no bar. 12 rules went and 34 came, and each has its switch. Some are slower: `silent-peer` 191 to 351 ms, `own-link-recovers` 271 to 1,431, `own-link-crawls` 1,500 to 1,900. Scripts changed too, so these are not like for like |
| `test/faults`, `lab/sim` | No limit was raised. `TestDeepQueuesOnLittleMemory` allows less memory than before |

## Runs

All ran as root, with their files in memory, on 4 cores of a 32-core machine whose load was 20 to 200. Most shared those cores with a second run,
so the times are only for orientation. No run had a wrong byte, a lost write or a late read unless it says so.

| Run | Check | Result | Faults | Reads | Slowest with a deadline | Took |
|---|---|---|---|---|---|---|
| `-seed 31` | Old | **Failed** to build | | | | |
| `-harsh -seed 31` | Old, at 1cdbb00 | **Failed** on promise 8, as above | 38 | 369,166 | 1.03 s | 11 min |
| `-seed 31` | New, commits giving up too early | Passed | 38 | 139,590 | 0.88 s | 3 min 22 s |
| `-seed 32` | New, at c321f9e | Passed | 38 | 163,731 | 1.54 s | 5 min 38 s |
| `-soak 6m -seed 7` | New, at eff1761 | Passed | 59 | 149,550 | 1.52 s | 6 min 44 s |
| `-harsh -seed 31` | New, commits giving up too early | **Failed** on promise 4: 5 late reads | 45 | 486,907 | 2.39 s | 18 min 32 s |
| `-seed 33` | New, at d881fe5, alone | Passed | 38 | 137,741 | 0.81 s | 3 min 19 s |
| The planted bugs and scripted cases | New | Passed | | | | 2 min 21 s |

The new faults take about 70 s of a default run, and the new scripted cases about 25 s. In the second harsh run the origin rested at 54 MB.

### Five late reads

They took 2.05 to 2.39 s, at three moments. Each time one origin was down or recovering, and one host was cut or crawling. All fell in the
seven minutes in which the soak ran on the same 4 cores, and both farms were slow then: a `detach` took 360 to 1,100 ms in each, against a median of 25 to 60 ms in
quiet minutes. That shows starvation, but not that it was the only cause. So those two pairs of faults were dealt again under the harsh load, with the cores to
themselves: 31 faults in 3 min 44 s, 103,754 reads with a deadline during a fault, and 1.04 s for the slowest. That trial killed the origin, where the run had
given it an old disk.

## After the last fixes

These ran on the product's code of 859cb02, with cores of their own. A model that had written neither checked the changes to the tests.

| Run | Result | Slowest read with a deadline |
|---|---|---|
| `-harsh -seed 31` | No wrong byte, lost write, leak or late read in 45 faults. It passed only under the looser rule for memory | 0.89 s |
| `-seed 298885421`, twice | **Failed** on promise 3, through a fault of the check | 0.73, 0.51 s |
| The same, after de56fbf | Passed | 0.46 s |

**A lie passed for a leak.** The lying build flips one bit of a piece that it may serve. If a `commit` had made that piece, the check found a guest's write in wrong bytes. The liar now also changes the
write's marks, but only in bytes that hash to the name asked for, and the check itself is unchanged. That model's scripted case in `lying_test.go` failed three times of three before and passed three after,
and two leaks planted in a lying host were each still caught. That is the evidence: a passing random run may have had no such lie.

**The harsh run's rule for memory had become looser.** It compared an idle minimum with a loaded quartile, and so missed whatever is freed when the load stops. The medians are compared again. In the run above the
origin's were 188, 65, 73 and 93 MB, and it rested at 50. So **`-harsh` still failed on promise 8**, by 93 MB against 86, until the changes below. That model also found the
count of descriptors slightly looser, in what the overlay's own test bounds.

## The origin's memory, and a new disk that fills

[plan-costs.md](plan-costs.md) has the cause of the growth, and the fix. The rule for memory is unchanged. These runs had 4 cores of a machine whose load was 25 to 85, and their files in memory.
One added file made the steady origin record its memory every second.

| `-harsh` | Code | Result | Origin's medians by quarter, MB | Its peak | Slowest read with a deadline |
|---|---|---|---|---|---|
| `-seed 31` | 3eb0f9a | **Failed** on promises 8, 6 and 4 | 236, 63, 94, 93 | 1,568 | 2.35 s |
| `-seed 31` | de60659 | **Failed** on promise 6 | 73, 51, 60, 61 | 84 | 1.09 s |
| `-seed 31` | 93ae3ba | Passed | 63, 50, 61, 57 | 86 | 1.12 s |
| `-seed 32` | 7974618 | Passed | 55, 60, 55, 55 | 93 | 1.21 s |

With seed 31 the second quarter is the lightest, since one origin is dead for much of it and nothing can be published or committed. The limit for the last is then about 69 MB.

**One late read.** In the first run, builds and end-to-end tests shared the 4 cores, and those tests were running when the read was late. One origin had an old disk and one host crawled, as in
[the five late reads](#five-late-reads). Starvation is the likely cause, but the logs do not prove it. The two later runs of that seed met the same pair of faults with no late read.

**`rm` and `gc` failed on a full disk.** Both times an origin had just been given an empty disk.

- In the second run the disk filled 0.35 s after the origin began to serve, and its reserve waited for a timer of 1 s. That was the product's fault. The reserve is now made before it serves
  (`TestANewOriginHasRoomSetAsideBeforeItServes`). Reading that code showed another way to lose it: uploads and copies could take each megabyte that it gave up. They are now refused
  with under 2 MiB free (`TestUploadsCannotDrainTheReserve`).
- A later ordinary run (seed 818076466) filled the disk 20 ms before a `gc` ended. `gc` gave up the whole reserve as it began, so whatever filled the disk took that too. It now gives it up
  only once a rewrite finds no room (`TestCollectFinishesOnADiskThatFillsMeanwhile`).
- In the first run the disk was full 0.07 s before the origin served. No origin can record a removal then, and `rm` rightly exited 75. The check now excuses a disk that was full before a wiped origin's
  first answer. A flat second after the wipe was tried first, and would have excused the second run's real fault too.

## Descriptors again

Leaving out every existing segment missed a host that keeps more of them open with each VM. The false alarms had come only from disks with an overlay limit, which a sound node fills with up to 64
small segments. So now only those are left out: once each, up to 64 a disk, and only while the test's own guest has the disk attached. All else counts, as in the first rule, with the same allowance.

`TestPlantedLeaksOfDescriptorsAreCaught` samples a host under eight VMs in turn:

| The host | Counting all | Leaving out every segment | Now |
|---|---|---|---|
| Is sound, and the last two disks have limits | **False alarm**, 24 to 73 | Passes | Passes |
| Leaks six descriptors with each disk | Caught | Caught | Caught |
| Gives each disk twice the last one's segments | Caught | **Missed** | Caught |

An origin's count is whole, and still has noise: its medians by quarter ranged from 46 to 69 in the runs above. None of them failed, but an unlucky order of quarters could.
