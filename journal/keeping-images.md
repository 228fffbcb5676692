# Keeping images: clones, replaced origins, commits and retries

At efbb8a3 an image could be lost in four ways, and each was reproduced with real processes. [catalogue.md](catalogue.md) has the design
that they were found in. Nothing here was timed: none of it is for speed.

## A clone spoke for its original

A copy of a whole disk has the original's machine ID and inode numbers, so it kept the host's ID. Its statement had the higher version,
replaced the original's, and released the image under the original's VM.

| Option | Verdict |
|---|---|
| Put the MAC address or the firmware's UUID in the place | Containers get a new MAC at each start, and only root can read the UUID |
| A new ID for each run, which retires the last | A row for every restart, for good, and the horizon would have to be handed on |
| Write the ledger before each attach answers | Exact, but a full disk would stop boots again |
| **A new ID at a new address** | The only rule that works when the original has said nothing since the copy, as when the copy discards a kept disk that both have |
| **A trail of random marks, compared by the origins** | Covers a clone at the same address, which a static address or DHCP by machine ID makes likely |

The first design refused the address rule, because a change of address leaves a silent host that holds images back. That cost is now paid:
no fact tells a host that moved from a clone, and `gc` names the ID to forget.

The trail has a mark for each run, and a count of the run's attaches, for a copy that is made while the node runs. A statement has only the
count that is on disk, or every crash would look like a copy. The first version counted only an attach of an image that the last statement
lacked. That misses one which follows a detach within the second. So every attach now causes one small write, off its own path.

An origin refuses the newcomer before merging anything, so the original usually keeps its ID, and nothing has to be forgotten. Only copies
that reach different origins burn the ID. The check for two check-ins at once stays: a live copy continues the trail until the original
next attaches.

What is left *(overturned: [doubt.md](doubt.md) narrows the first to a clone with its original's MAC address, and closes the second)*:

- A clone at the original's address passes for it, if no origin has heard from the original since the copy. Origins see exactly a restart.
- So does one whose word reached only an origin that then missed eight restarts of the original.
- A node that cannot save its ledger in a whole run looks like a copy at its next start. That is safe, but leaves an ID to forget.

## "2/2" did not mean safe

`images` left out removed images, and said nothing of the list of hosts. Listing every removed image would break scripts that take the
list for the live ones. So a removed image is listed only while `gc` would spare it and some origin lacks it. That makes the old steps
right, and changes nothing in a settled farm. `images --check` also has each origin meet the others and save its hosts, and gives an exit code.

## Commits and retries

A record says whether it is a commit, and a tag clears that for good. Asking "has a tag now?" would turn a rolled-back release into a debug
disk again, and a tag's history is bounded. `--keep-last` counts the two kinds apart. Never removing commits was the other choice, but
`--prefix failed-` is how users clear them.

For a retried `publish --tag`, the publisher could say "this is a repeat", but two overlapping tries both think that they are first.
Instead a publish's move counts as made when its image was bound, and an operator's move records the newest image of its time. Then one
comparison decides, and two racing publishes end with the tag on the newer image.

## Waiting and room

`gc` queued for all of an origin's leases, and every later publish queued behind it. The store's lock already keeps the two apart, and never
makes a publish wait for a waiting `gc`, so the queueing was removed. An upload's lease keeps [only the pieces that it asked about](bugs/X24-stalled-publish-starves-gc.md),
so uploads do not starve `gc`. Taking the lease from a stalled publish was rejected: it could bind a name and then find its pieces gone.

The failures with ENOSPC had two causes. The timer was the reported one. The other was the size: an eighth of a small store cannot hold the
copy of a pack that is seven eighths live. `TestGCHasRoomTheMomentAPublishEnds` fails with either.

## Bounds

Dropping old tombstones would let a name be reused, which hosts' memories and old disks rely on never happening. So the catalogue refuses new
names at 250,000 entries. That many tombstones with the longest names take about 36 MB of the 64 MiB in which a restarted origin gets them.
A tag's history is cut by move number, not by length, so that cutting and merging commute.

That bound had two holes. Only a new tag was refused, so each tag could still grow by 1,000 moves. Now there are 10,000 spare moves, for a
last rollback. And a live name takes several times a tombstone's bytes, so a catalogue within the bound could outgrow the message, and a
restarted origin would never have caught up. A message may now have 256 MiB.

## The simulation

It now clones hosts (running or stopped, at the same address or another), and replaces each origin in turn as soon as the check allows.
It also fails if a host that has no twin is taken for a copy. 20,000 seeds pass, with 180,000 attaches, 69,000 images freed,
26,000 copies refused, 3,000 forked IDs and 27,000 replaced origins.

Two seeds failed on the way, each at a limit of the promises, and the judge now excuses exactly those:

| Seed | What happened |
|---|---|
| 631 | A twin's VM was heard of only by a forgotten origin, which `gc` does without |
| 11235 | An origin with no `--peers` came back empty, and a command that named no other origin reused a removed name there |

### Planted bugs

Each was planted with `go test -overlay`, and run against 2,000 seeds and the named tests.

| Planted bug | First seed reported | Other tests that fail |
|---|---|---|
| Witnesses are ignored | 71 | `TestAnOriginThatKnowsNoOtherHeedsAWitness` |
| A lone name gets no warning | 482 | |
| A forgotten origin is never taken back | 4 | `TestAForgottenOriginCountsOnlyOnceItIsTakenBack` |
| It answers as a member before that | 4 | The same |
| It decides commands before that | 14 | The same |
| An origin that knows no other ignores witnesses | 1495 | `TestAnOriginThatKnowsNoOtherHeedsAWitness` |
| A change skips an origin that rejoined during the decision | None: tasks do not give way during a write | `TestAChangeReachesAnOriginThatRejoinsDuringTheDecision` |
| A folder keeps its ID at a new address | 2 | `TestACopyThatDiscardsItsVMsReleasesNothingForTheOriginal` |
| Trails are not compared | 145 | `TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal` |
| An attach leaves no step | 145 | The same |
| Merging ignores a fork | 1007 | `TestCopiesThatSpokeToDifferentOriginsReleaseNothing` |
| A step is stated before it is saved | 52 | `TestAHostKeepsItsIDThroughRestartsThatNoOriginSaw` |
| The check ignores removed images | 14 | `TestOriginsAreReplaceableOnlyOnceARemovedImageInUseIsOnBoth` |
| It counts only those known to be in use | 14 | |
| It does not meet the other origins | 1379 | |
| It does not save the hosts | None | `TestAnOriginThatHasCaughtUpKnowsItsHostsAfterACrash` |
| Spared images are not copied | Not run | `TestOriginsAreReplaceableOnlyOnceARemovedImageInUseIsOnBoth` |
| A commit is not marked | Not simulated | `TestTheLifeOfABadRelease` |
| `--keep-last` counts both kinds together | Not simulated | `TestCommitsAreNoReleasesUntilTagged` |
| A repeated publish moves the tag | Not simulated | `TestARepeatedPublishLeavesARollbackAlone`, `TestAPublishMovesOnlyATagThatHasNotMovedSinceItsImageWasBound` |
| A waiting `gc` holds up publishes | Not simulated | `TestAStalledPublishHoldsUpNothing` |
| The reserve waits for its timer; is only an eighth | Not simulated | `TestGCHasRoomTheMomentAPublishEnds` |
| An origin that refuses tags is ready | Not simulated | `TestAnOriginThatRefusesTagsSaysSoAndNamesTheWayOut` |

`TestTheLifeOfABadRelease` had relied on a commit pushing the bad release out of `--keep-last 1`. It now demands the opposite, and uses `rm`.
