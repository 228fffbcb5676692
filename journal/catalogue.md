# One catalogue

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
same time as the original: the two count as one host.

**Stores have no ID.** That was the first plan, but stores are copied with `cp -al`, and a replaced disk should need no ceremony. Members
are addresses, and a random word for each process is enough to spot aliases, oneself and a load balancer.

**One flag for every change.** Letting the lowest member decide fails when a disk is replaced in mid-decision and the order changes.
The old claim on a name was sound, so it became one flag for binding, tagging, removing and forgetting.

**A tag is its history.** "The higher number wins" loses silently if each origin moved the tag while the other was away. The first
version merged moves with equal number and image, and that hides a later move behind an earlier twin. Each move now lists those that it
replaced, and a fork that disagrees is refused.

With two origins, one cannot know whether a silent one took a move alone. Refusing every tag while an origin is down would defeat
`--min-origins`, so `attach` says when it is unsure. An origin that has restarted and met nobody refuses tags and lone changes.

**Dropped: hosts as witnesses of an old disk.** Hosts still refuse the removals that they have heard of. A host that has heard of none
can get a removed name's old bytes from a restored origin that reaches no other, which the tombstone count sometimes prevented.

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

A publish now saves the catalogue on each origin before it writes the record, which probably explains the third row.

The aim was less code, and that was missed. `origin`, `farm`, `catalog` and the node's part went from 3,608 lines to 4,534, without
comments and tests. That includes tags, lone changes, clone and clash detection, and the upgrade. The gain is that the rules are now in
one package of 1,333 lines, which a simulation can run.

## The simulation

Real replicas and ledgers run as coroutines that give way at each message. The store is a map of records, and the origin's and node's
loops are imitated. Disks are lost only under the promise's condition, that another origin has the list of hosts. It does not forget
an origin. 20,000 seeds passed, with 190,000 attaches, 47,000 images freed and 21,000 lost disks:

    go test ./internal/catalog -v -seeds 20000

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

It found one real limit. An origin decides a name, and loses its disk while its message is still on the way. Its replacement binds other
bytes, and then the message lands. No host saw the first meaning, but the name is disputed. That needs two racing publishers, a lost disk
and a message that outlives a publish, and ends in a refusal, so it was left.
