# One catalogue

[One authority for names](one-authority.md) later changed how names are ordered, removed and saved.

## The problem

At de13a33, `gc` could free the image under a VM in five ways, each reproduced with real processes: two hosts with one address, a
reused address, one start on an empty data folder, a damaged `vm.json`, and a replaced disk on the only origin that saw the attach.
They share one cause. An image was kept only if a record said "in use", so anything that lost or overwrote the record freed it.

The other faults came from the mechanisms that had grown round that record. Writing it stopped boots on a full disk. Any caller's
address list made members. `--keep-last` sorted by wall clock. Origins sent each other every removed name every 2 s.

## Libraries

None was built or timed. They were judged by what they can do with two origins.

| Option | Why not |
|---|---|
| Raft (`etcd-io/raft`, `hashicorp/raft`) | Two members tolerate no failure, so nothing could be released with one down. A member must not lose its log, and origins do come back empty, old, or as hard-linked copies |
| Raft with hosts or a witness as the third vote | A third machine to run, or a membership that changes with every host |
| Gossip (`hashicorp/memberlist`) | It brings its own ports and keys, and leaves the merge and the saving to us. Those are nearly all of the work |
| A general replicated document or store (Automerge, `go-ds-crdt`) | They settle a conflict by picking a winner. A name or a tag with two meanings must be refused |
| A database that the origins share | The farm would depend on a third service to boot |

What such a library would replace is `table.go` and `exchange.go`, about 200 lines. None knows when an image may be freed.

## The choices

**Keep an image until told otherwise.** A host says "I have saved this removal, and nothing stands on the image". That stays true for
ever, so losing it, or getting it late or twice, can only keep data longer. Holds needed tickets because "in use" comes and goes.

**Bound what a silent host keeps.** With no bound, one dead host in 400 stops all freeing. Three bounds were weighed:

| Option | Verdict |
|---|---|
| Record each check-in's start and end | An origin that crashes or loses its disk leaves them open for ever |
| A counter for "I have heard every removal up to here" | With two writers, a higher count does not imply the earlier removals |
| **The highest image number that the host may attach, saved before any answer** | It joins by taking the maximum. It is raised for all hosts during the publish, so `attach` writes nothing |

The cost is that a dead host keeps every image of its time, where before it kept its VMs' images and 16 more.

**A host is a data folder.** A random ID alone is copied with the folder. Adding the address to it would leave a dead host behind at
each DHCP change. So the ID is renewed when the machine's ID or the folder's inode numbers change, and when two hosts show it at once.
A wrong guess there only leaves a silent host. What is left is a copy of a whole disk, machine ID included, that never runs at the
same time as the original: the two count as one host. *(Overturned: that lost images. See [keeping-images.md](keeping-images.md).)*

**Stores have no ID.** That was the first plan, but stores are copied with `cp -al`, and a replaced disk should need no ceremony. Members
are addresses, and a random word for each process is enough to spot aliases, oneself and a load balancer.

**One flag for every change.** Letting the lowest member decide fails when a disk is replaced in mid-decision and the order changes.
The old claim on a name was sound, so it became one flag for binding, tagging, removing and forgetting.

**A tag is its history.** "The higher number wins" loses silently if each origin moved the tag while the other was away. The first
version merged moves with equal number and image, and that hides a later move behind an earlier twin. Each move now lists those that it
replaced, and a fork that disagrees is refused.

With two origins, one cannot know whether a silent one took a move alone. Refusing every tag while an origin is down would defeat
`--min-origins`, so `attach` says when it is unsure. An origin that has restarted and met nobody refuses tags and lone changes.

**Hosts are witnesses of an old disk.** The rewrite first dropped the first release's count of tombstones, and weakened
`TestOldDiskDoesNotBringARemovedNameBack` to match. That was a mistake: a new host got a removed name's bytes from a restored origin.

| Option | Verdict |
|---|---|
| An origin answers nothing until it has met the other | Always right, but an origin that restarts while the other is down would stop every new boot |
| Hosts pass on the removed names | A host knows only those whose data it saw, and a node's key could then remove names |
| Count every change, not only removals | An origin that missed a `--min-origins` publish would refuse names that it has right |
| **Hosts state the highest count of removals that they have heard** | A removal needs every origin, so only an old disk has fewer. It is one number in the statement, which origins already save and exchange |

If no host that heard of the removal reaches the origin, nothing tells its old disk from a restart. `attach` then warns.

**A lone name gets a warning too.** With `--min-origins 1` on both sides of a partition, two publishers could bind one name, and each
side's guests got their own bytes in silence. Two origins cannot prevent that and also release with either one down. Letting only one of
them act alone gives up half of the outages, and a vote among hosts would be a second protocol. An origin does know whether the other has
acknowledged a name, so it marks the answer, the host waits 0.5 s for the other origin, and `attach` warns if none came.
[Promise 7](../docs/promises.md#7-fixed-names-and-fresh-tags) has the exact words. Hosts used to skip that wait for an origin whose
check-in had failed, so for up to a second after its return they could miss its move of a tag. The wait now costs 0.5 s an attach while an
origin is paused or cut off, and nothing if its port is closed.

**The origin that forgot takes the other back.** At first a forgotten origin declared itself a member again. Working out how to simulate that
showed two faults. It answered as a member while the other's commands still did without it. And it never rejoined unless `--peers` had its own address.

**Refuse a load balancer.** Making it work needs rosters shared between origins. Commands must name every member, and check with a second
connection that an address leads to one process.

## Results

Single runs on 4 cores of a machine with a load near 300, so only the large ratios mean much. The first three rows are from
`bench/catalogue.sh`, and the rest from `go test ./internal/origin -run - -bench 'Join|Resolve' -benchtime 1x`, run twice.

| | de13a33 | Now |
|---|---|---|
| An idle origin with 50,000 removed names | 37% of a core | 1.3% |
| A tiny publish with those names | 1,775 ms | 208 ms |
| A tiny publish on a new farm | 66 ms | 104 ms |
| The slowest of 800 lookups at once | 188, 176 ms | 111, 111 ms |
| 1,000 hosts join, CPU of all sides | 21.9, 19.9 s | 25.6, 22.3 s |

The third row came from saving the catalogue on each origin, and then recording the image on one origin after the other. They now record it
at the same time. On a quieter machine, three alternating runs gave 30, 27 and 27 ms for de13a33, 36, 37 and 31 before, and 31, 29 and 27 after.

### Size

The aim was less code, and that was missed. These are lines without comments, blanks and tests. They leave out the files that move pieces,
watch the farm or warm it, and the message types, routes and client that all of those share.

| Part | de13a33 | Now |
|---|---|---|
| `origin`: names, holds, peers, check-ins, copying, `gc` | 1,188 | 745 |
| `farm`: commands, lookups, check-ins | 578 | 656 |
| `node`: known images and identity | 154 | 170 |
| `catalog` | | 1,408 |
| All | 1,920 | 2,979 |

Tags and the upgrade from version 1 are roughly 250 of the new lines, so like for like it grew by about 40%. The gain is that the rules are in
one package, which a simulation can run. A second pass removed only an origin's rejoining by itself and one timer. These were looked at and kept:

| Mechanism | What it is for |
|---|---|
| Hosts compare the origins' announcements | Origins that have no `--peers` never meet, and could give one name two meanings |
| A check-in lists the names that the host remembers | A forgotten host would attach a freed image from memory |
| Tombstone files beside `catalog.json` | `publish --store` and `verify` work without an origin |
| Members learned from commands | Origins may be started with no `--peers` |
| The last failure to reach each origin | Each step of a lone publish would wait 0.3 s for it |

## The faults, and their tests

Each test is in `test/e2e`, and was run against the binary of de13a33 by pointing `rigtest.New` at it.

| Fault | Test | At de13a33 |
|---|---|---|
| Two hosts with one address | `TestTwoHostsWithOneAddressAreTwoHosts` | EIO |
| Slow DNS at the start | `TestSlowDNSDoesNotMakeAHostAdvertiseItsGuestsBridge` | Advertises 192.168.122.1 |
| A reused address | `TestAHostThatTakesAnAddressDoesNotSpeakForTheLastOne` | EIO |
| A start on an empty folder | `TestAStartOnAnUnmountedDiskReleasesNothing` | EIO |
| A damaged `vm.json` | `TestADamagedVMRecordReleasesNothing` | EIO |
| The only origin that saw an attach loses its disk | `TestAVMOutlivesTheOnlyOriginThatSawItsAttach` | EIO |
| A wrong clock; an empty `--prefix` | `TestKeepLastTrustsNoClockAndNoEmptyPrefix` | Removes the newest; exits 0 |
| One name with two meanings, and a pause | `TestANameWithTwoMeaningsIsRefusedWhileAnOriginPauses` | Attaches both |
| Full origins: `attach`; `gc` | `TestFullOriginsStillBootAndCollect` | Both fail with ENOSPC |
| A mistyped address | `TestOnlyAnOperatorsWordChangesTheOrigins` | `publish` is blocked |
| An old `--to` after `forget` | `TestAPublishToAnOldListDoesNotUndoForget` | `publish` is blocked |
| A load balancer | `TestALoadBalancerIsRefused` | `publish` and `gc` exit 0 |
| Forgetting a host with VMs | `TestForgettingAHostWithVMsNeedsForce` | Exits 0 |
| The cost of removed names | `TestRemovedNamesCostAnIdleOriginNothing` | Sends every name again while idle |

`TestACopiedDataFolderIsAnotherHost` passes there too, as it should. `packaging/check-upgrade` opens that release's stores and data folders,
with a hold on a removed image.

## The simulation

Real replicas and ledgers run as coroutines that give way at each message. The store is a map of records, and the origin's and node's
loops are imitated. Disks are lost only under the promise's condition, that another origin has the list of hosts. An origin is forgotten
under the same condition, and later started again where only some can reach it. 20,000 seeds passed, with 243,000 attaches, 78,000 images
freed, 15,000 lost disks and 15,000 forgotten origins:

    go test ./internal/origin/catalog -v -seeds 20000

The first version passed 6,000 seeds, and that meant little: of 14 bugs planted by hand with `go build -overlay`, six survived 2,000
seeds. Tasks took turns too evenly for an attach to outlast a removal and a collection. Long stalls caught four of those, but starved
the lone changes, and three other bugs got through. Leaving kinds of fault out of each seed, and scripting four openings, brought it to 13:

| Planted bug | First seed reported |
|---|---|
| `gc` ignores silent hosts | 4 |
| An origin answers before the horizon is saved | 22 |
| Joining keeps the newer horizon, not the higher | 250 |
| A host releases before the removal is saved | 751 |
| A host with a damaged record releases | 250 |
| An attach in progress does not count as use | 282 |
| A copied folder keeps its ID | 250 |
| The flag is ignored | 47 |
| A restarted origin is sent only recent changes | 1 |
| An origin that has met nobody answers for tags; takes lone changes | 7; 148 |
| A forked tag goes by number | 8 |
| Images are ordered by clock | 109 |
| `gc` lists the removals after its meeting | None; `TestARemovalDuringGCsMeetingWaitsForTheNextGC` catches it |

Seven more were planted when witnesses, lone names and forgetting were added, and run for 4,000 seeds.
[keeping-images.md](keeping-images.md#planted-bugs) has today's results for them:

| Planted bug | First seed reported |
|---|---|
| Witnesses are ignored | 41 |
| A lone name gets no warning | 152 |
| A forgotten origin is never taken back | 3 |
| It answers as a member before that | 668, but only by a side effect; `TestAForgottenOriginCountsOnlyOnceItIsTakenBack` checks it |
| It decides commands before that | None; the same test checks it |
| An origin that knows no other ignores witnesses | None; `TestAnOriginThatKnowsNoOtherHeedsAWitness` checks it |
| A change skips an origin that rejoined during the decision | None, and no test checks it |

It found one real limit. An origin decides a name, and loses its disk while its message is still on the way. Its replacement binds other
bytes, and then the message lands. No host saw the first meaning, but the name is disputed. That needs two racing publishers, a lost disk
and a message that outlives a publish, and ends in a refusal, so it was left. *(See [X13](bugs/X13-late-message-disputes-name.md).)*
