# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry
describes the time at which it was written, so where it differs from [the manual](../README.md#documentation), the manual is right.
To understand the design, read [routing](routing.md), [piece-format](piece-format.md), [steering](steering.md),
[resident-pieces](resident-pieces.md) and [one-log](one-log.md) first.

For each part of the system, this page lists the designs that were chosen, and then those that were built and lost. `git show COMMIT`
gives a loser's code. The entries also weigh options that were never committed. [bugs/](bugs) has a file for each bug that was known
or found after 0.3.0, named by its ID. The testers who found them are models.

*The judge* is a measuring program from outside the project, which runs storms and checks every byte. *The target farm* has 400 hosts, 800
guests and an image of 30 GB. Entries name releases by commit or by order:

| Version | Commit | Also called |
|---|---|---|
| 0.1.0 | de13a33 | The first release |
| 0.2.0 | efbb8a3 | The second release |
| 0.3.0 | 352526e | The third release |
| 0.4.0 | bd3661c | The fourth release |
| 0.5.0 | 88dce62a | |
| 0.6.0 | 7247799c | |

Entries from before 0.7.0 name scripts in `test/known`. Those are now in `test/system`, where `git grep` finds each by its bug's ID.

## Routes and scheduling

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [routing](routing.md) | A piece's hash picks a delegate in each rack and one root, and every read takes that route. | The routes do, on [slots](slots.md). [scheduler](scheduler.md) replaced its rules for slow peers. |
| [slots](slots.md) | Each rack deals 1,024 slots among its hosts by weight, so a join moves little. | Yes. |
| [uneven-targets](uneven-targets.md) | Every target for uneven farms beside its latest runs, with floors for the two that are missed. Two other ways to split a row lost (cf106e4, 68de8b3). | Yes. |
| [measured-speed](measured-speed.md) | A host measures its link with a short burst, and a slow one gets no share. | Yes. |
| [sites](sites.md) | Each site has its own grid and prefers its own origins. | Yes. |
| [empty-hosts](empty-hosts.md) | In a warm farm, an empty host takes its share only after its first storm. | Yes. |
| [scheduler](scheduler.md) | One lag for each peer and one deadline for each read replace a rule for each fault. | Yes, but [starvation](starvation.md) replaced its patience. |
| [overload](overload.md) | Guests get equal shares at every hop, and a farm is sized by its guests' bandwidth. | The equal shares do. [reservation](reservation.md) replaced its rooms, and [starvation](starvation.md) its handling of hosts that are short of processors. |
| [starvation](starvation.md) | A node's patience follows one signal, the kernel's count of its wait for a processor. | Yes. [reservation](reservation.md) replaced its budget, and [late-reads](late-reads.md) bounds its allowance. |
| [reservation](reservation.md) | Each guest has a reserved rate beside one window, only pieces clear a suspect, and a host that is far slower than its neighbours is gone round. | Yes. It replaces the rooms of [overload](overload.md) and the budget of [starvation](starvation.md). |
| [late-reads](late-reads.md) | Fresh answers bound the allowance for starvation, reservations let a queue drain, and a copy between origins yields to guests. | Yes. |
| [origins-word](origins-word.md) | An origin states its queue and may refuse a second copy, a host that is short of its link keeps out of the routes, and the daemons have priority. | Yes. The relays' reports had to stay. |
| [dropping-cards](dropping-cards.md) | An origin keeps its queue out of the sockets when its card is slow or drops packets, so that it sends each piece once. | Yes. |
| [detours](detours.md) | A host that reaches no origin asks another host that does. | Yes. |
| [busy-full-links](busy-full-links.md) | While reads wait on a host, its allowance for starvation no longer hides that its link is full. | Yes. |
| [origin-pacing](origin-pacing.md) | An origin goes on pacing its network card, which halves the worst read of 240 hosts. | Yes. |
| [gathering](gathering.md) | Requests to an origin gather while its link has a queue, and packs are not read ahead. | Yes. |
| [inlets](inlets.md) | Letting only 40 hosts ask the origins, reading cached pieces unannounced, and the floors of a cold storm. | Inlets and the unannounced reads were taken out again. The floors stand. |
| [farm-costs](farm-costs.md) | Small rows are pooled to bound a host's links, and an origin does not hash what it sends. | Yes, but unused links now close after 10 s. [overload](overload.md) and [starvation](starvation.md) correct its guesses about 1,000 nodes. |
| [cold-store](cold-store.md) | In a storm, an origin reads its disk directly, on one thread and into huge pages. | Yes. |
| [roster](roster.md) | Each host holds one open request to each origin, which carries the roster. | Yes. Since [roster-differences](roster-differences.md) it carries only what changed. |
| [roster-differences](roster-differences.md) | A host checks in with checksums of its roster, and returning hosts are not told of each other. | Yes. |
| [stripes](stripes.md) | An empty site routes what is read together through one delegate. It has a cold host's floor. | Yes, but its targets are missed. |
| [connections](connections.md) | One package accepts and dials all connections, and strangers get a fixed share of descriptors. | Yes. |
| [addresses](addresses.md) | A host ranks its addresses, offers several, chooses again when the network changes, and keeps its ID unless it could be a clone. | Yes. |
| [drain](drain.md) | A draining host counts as down while it has VMs, and then leaves the grid. | Yes. |
| [comparison](comparison.md) | Why Swarmboot differs from VMTorrent, virtman, Dragonfly and DADI. | Yes. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| Sealing a piece once, and relaying it unopened | It saved no processor time, and a revoked host could have read pieces from the wire. | [stripes](stripes.md) | 3aaa6952 |
| Records of our own, one for each piece, in place of TLS's | They saved about 1% of a cold host's processor time, which does not pay for a cipher's framing by hand. | [stripes](stripes.md) | d91b8d51 |
| Reads that skip their route, and go straight to an origin or to any holder | With no plan, a simulated boot took 9.3 to 10.5 s against 8.2. | [routing](routing.md) | 86c594b |
| Never splitting a rack, or splitting it a few slots at a time | They were tried to make a join move less. A row still splits at once. | [uneven-targets](uneven-targets.md) | cf106e4, 68de8b3 |
| Guessing a link's speed from the host's own traffic | That measures demand, so the hosts that boot first look fast. | [measured-speed](measured-speed.md) | 89b05cf |
| Sending a guest's read past an empty delegate | Giving empty hosts no share was faster. | [empty-hosts](empty-hosts.md) | ba47ad3 |
| A window for each lane of prefetch | Boots were no faster, in runs that varied widely. | [scheduler](scheduler.md) | ea1dc02 |
| Patience that grows while all other hosts are slow | Reads took up to 9.5 s when a neighbour then failed. | [overload](overload.md) | ce48e7e |
| No bulk prefetch on a host that is short of processors | The origins' links then stand idle while hosts wait for a processor. | [starvation](starvation.md) | c80f00d |
| Four more rules against late reads | None made the worst read clearly shorter. | [late-reads](late-reads.md) | 388dff7 |
| Going only by an origin's own word on its queue | An origin whose card drops packets cannot tell, and sent three copies. | [origins-word](origins-word.md) | 63a7c596 |
| Leaving a crawling origin as soon as it tells of its queue | The worst read was no shorter. | [dropping-cards](dropping-cards.md) | ddddb84e |
| Leaving an origin's network card to TCP | The worst read doubled. | [origin-pacing](origin-pacing.md) | ae88e26 |
| Letting only 40 hosts ask the origins | Its cost was measured, and its gain at full size was a guess. | [inlets](inlets.md) | de07e2f |
| Reading whole extents of packs from a cold store | It gains only when nearly every piece is wanted. | [cold-store](cold-store.md) | 055f294 |
| Putting off a host's second report after the origins restart | It saved processor time, but the restart was no shorter. | [roster-differences](roster-differences.md) | 1f68ad3 |
| Two threads for direct reads | They did not beat one. | [cold-store](cold-store.md) | b3260b8 |
| Reading cached pages without telling Go's scheduler | A read that hangs would stop the whole process. | [farm-costs](farm-costs.md) | 7561d17 |

## Fetching ahead

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [profiles](profiles.md) | The origins keep a sample of boots, merge them into one order, and translate it for a new release. | Yes. |
| [plan-costs](plan-costs.md) | A plan is compiled from the index leaves that were read or have changed, and unasked only for a release. | Yes. |
| [steering](steering.md) | A host fetches the hot set, follows each guest along the merged order, and reads ahead where that fails. | Yes. [filling-hosts](filling-hosts.md) has today's background fill. |
| [slow-start](slow-start.md) | Steering starts with 8 pieces wherever a guest enters the plan, so stray reads do not crowd out the hot set. | Yes. |
| [live-profiles](live-profiles.md) | Hosts learn from guests that are still booting. It also has a cold host's floor, and what did not lower its cost. | Yes, though it saves bytes and hardly any time. |
| [long-links](long-links.md) | A scan keeps four round trips of its reading ahead. It also has why near hosts are slower beside a far site. | Yes, though a neighbour's reads take a few milliseconds longer. |
| [small-caches-and-slow-disks](small-caches-and-slow-disks.md) | A cache that cannot hold the hot set gets no bulk, and the device gets the cache's writes in steps. | Yes. |
| [batches](batches.md) | Bulk travels in batches. It also has the collectors of neighbouring pieces, which lost, and a cold host's floor. | Yes, though no gain in time was shown. |
| [regions](regions.md) | The cold storms' targets and floors, and three designs that cut the messages of a storm with no plan (77deca9, 0f781f8, 107e198). | The designs were taken out. The floors stand. |
| [placement](placement.md) | Every rack holds one copy of a release, shared among its hosts. | As a first step. [filling-hosts](filling-hosts.md) overturned stopping there. |
| [early-fetch](early-fetch.md) | Hosts fetch a release while it is being published. | The idea does. [filling-hosts](filling-hosts.md) replaced the mechanism. |
| [filling-hosts](filling-hosts.md) | One placer fills hosts with whole images, and the origins tell it when to wait. | Yes. [earning-placement](earning-placement.md) says which images. |
| [joins](joins.md) | After a join, a host deals only with the pieces that change hands. | Yes. |
| [earning-placement](earning-placement.md) | A host places the line of releases that it follows and images with many jobs, and trickles if the farm is never quiet. | Yes. |
| [slow-filling](slow-filling.md) | Warming a farm took over twice as long as in 0.4.0, and reading the code gave three suspects. | In part. [first-uploads](first-uploads.md) has filling wait for shares, which was not tried on separate machines. |
| [root-shares](root-shares.md) | Every host fetches the pieces of an upload for which it is the root. | Yes, but [first-uploads](first-uploads.md) took out its delays. |
| [first-uploads](first-uploads.md) | Unused hosts fill themselves during a first upload, an origin paces by the queue on its way out, and filling waits for shares. | Yes. |
| [commits-stay-put](commits-stay-put.md) | Hosts do not fetch a commit unasked, and "warm" means on the disk. | Yes. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| Other windows and gains for steering | They lost in a model of a storm. | [steering](steering.md) | a78991f |
| One host of a rack collects a run of neighbouring pieces | It saved 4% of a host's processor time, and the median boot was 5% slower. | [batches](batches.md) | d2bc689 |
| Whole regions, an earlier hot set and batched speculation for guests with no plan | Together they gained about 3%, and took 15% more from the origins. | [regions](regions.md) | 77deca9, 0f781f8, 107e198 |
| One copy of a release for the whole farm | An unforeseen read has to leave the rack. | [placement](placement.md) | 5b5f26a |
| A fetcher of its own for uploads, with a rate limit | It was released in 0.2.0. The placer now does the same with fewer rules. | [early-fetch](early-fetch.md) | d3ebd23 |

## Serving reads

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [nbd-server](nbd-server.md) | The goroutine that reads a request serves it, with no hand-off. | Yes, but [worker-pool](worker-pool.md) changed how it waits. |
| [dense-hosts](dense-hosts.md) | A host with many disks dedicates no thread, and runs few more than are busy. | The number of threads does. [worker-pool](worker-pool.md) overturned its verdict on shared threads. |
| [worker-pool](worker-pool.md) | A few workers wait in one epoll set, and serve every NBD connection. | Yes. |
| [queued-requests](queued-requests.md) | Queued small reads are decoded on all cores, and queued writes share a goroutine and a receipt. | Yes. |
| [vhost-user](vhost-user.md) | Each disk is also served over vhost-user-blk, straight from the guest's memory. | Yes. |
| [longer-queues](longer-queues.md) | A queue that is longer than QEMU announced gets a spare record, and tests run with two releases of QEMU. | Yes. |
| [awake](awake.md) | A busy node keeps idle processors out of deep sleep, and does not poll. | Yes, and [warm-storm](warm-storm.md) extends it to busy machines. [round-trips](round-trips.md) narrows it. |
| [round-trips](round-trips.md) | A request's time goes in crossing cores. Processors stay awake only if few are idle, a host steers once, and vhost-user-blk uses the pool. | Yes, though the aims were missed. |
| [one-request-at-a-time](one-request-at-a-time.md) | A large, idle machine still sleeps, although that costs a lone guest up to a fifth of its requests. | Yes, though the aim was missed. |
| [spare-threads](spare-threads.md) | A node on shared processors keeps no idle thread, and an origin believes only a standing queue on the way back. | Yes, though the aims were missed. |
| [cpu](cpu.md) | Where 0.1.0's processor time went, and why zstd stays the default. | The codec does. [resident-pieces](resident-pieces.md) replaced the data path. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| Waiting for NBD requests in a blocking read, or by raw system calls | They took more processor time than `poll`, or gained nothing. | [nbd-server](nbd-server.md) | 6e4ba27 |
| Shared threads, each with its own epoll set | Fewer ordinary threads gained as much. The idea came back as [worker-pool](worker-pool.md). | [dense-hosts](dense-hosts.md) | 256f177 |
| A dense node starts with four threads, or has one for each core | The first never grew on contended cores, and the second had far more threads than could run. | [dense-hosts](dense-hosts.md) | 00cab64, eb01822 |
| Further designs for dense hosts, less memory and a cheaper attach | None gained enough for its cost. | [dense-hosts](dense-hosts.md) | 3d48d7a |
| Reusing the memory of pieces that only one guest reads | It saved a fifth of the memory, but boots were no faster. | [dense-hosts](dense-hosts.md) | 191f4cc |
| More workers, or several pools of them | They gained nothing. | [worker-pool](worker-pool.md) | d2498ad |
| Only as many workers as are busy | Boots were later, for no less processor time. | [round-trips](round-trips.md) | 67665ea9 |
| Waiting for a request without arming epoll | It saved 2% of a dense host's processor time. | [spare-threads](spare-threads.md) | 76483b55 |
| Keeping processors awake after a streak of requests | It cost processor time, and fio stayed slow. | [one-request-at-a-time](one-request-at-a-time.md) | 2b224be0 |
| Workers that stay on one core, in the idle class | An idle host was quicker, and a busy farm far slower. | [one-request-at-a-time](one-request-at-a-time.md) | 2b224be0 |
| Replying from the idle class | Reads were no quicker. | [round-trips](round-trips.md) | 3a1dbfb1 |
| Polling an NBD socket | Keeping processors awake saves more wake-ups, for less processor time. | [awake](awake.md) | e8a0ccb |
| Polling a guest's vhost-user rings | It helps only where processors cannot be kept awake, at six times the processor time. | [vhost-user](vhost-user.md) | 2633c67 |

## Memory and the cache

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [decoded-pieces](decoded-pieces.md) | Keep a few decoded blocks in memory, and the rest in a scratch file. | No. [resident-pieces](resident-pieces.md) replaced it. |
| [resident-pieces](resident-pieces.md) | Decode each piece once, and reply from that memory. | Yes, but [ready-memory](ready-memory.md) replaced its rationing of memory. |
| [ready-memory](ready-memory.md) | An idle node touches the memory that the next boot will need. | Yes, but [probation](probation.md) made that less. |
| [probation](probation.md) | A first boot reuses the memory of pieces that its guests have passed, since first touches made storms on new VMs slow. | Yes. |
| [warm-storm](warm-storm.md) | While processors are contended, decode each piece just before it is read. | Yes. |
| [little-memory](little-memory.md) | A set that thrashes decodes nothing ahead, large buffers are shared by all processors, and eviction stays as it is. | Yes. |
| [memory-limit](memory-limit.md) | Requests, buffers and the cache's index all count against `--memory`. | Yes. [whole-shares](whole-shares.md) changed how disks share the budget. |
| [whole-shares](whole-shares.md) | Every disk has its whole share for requests, and `attach` refuses one that the budget cannot hold. | Yes. |
| [cache](cache.md) | Pieces lie in segments that are evicted whole, and nothing stored is trusted. | Yes. |
| [linger](linger.md) | New pieces wait in memory while guests boot, and are written afterwards. | Yes. They now wait in [ready memory](ready-memory.md). |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| Decoded pieces in a scratch file | It was released in 0.1.0. Replying from memory is faster. | [decoded-pieces](decoded-pieces.md) | dd4ca70 |
| Taking memory only when a boot needs it | Boots took about half as long again as with memory touched beforehand. | [ready-memory](ready-memory.md) | b97f1ab |
| A hard allowance of decoded pieces for each guest | Too many pieces were decoded twice. | [probation](probation.md) | 579d90d, d0af975 |
| A buffer under TLS, and huge pages for Go's heap | They saved no processor time. | [live-profiles](live-profiles.md) | d0af975 |
| GMAC to check cached pieces | It cost 32 guests 3 more CPU-seconds than XXH3. | [cache](cache.md) | 18fd922 |

## Guests' writes

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [overlay](overlay.md) | A guest's writes go to a log with a checkpoint, and not to qcow2. | Yes, but [one-sync](one-sync.md) replaced its zeros ahead of the log. |
| [overlay-bounds](overlay-bounds.md) | An overlay's map, descriptors and stalls are bounded, and lost data is noticed. | Yes. [full-host](full-host.md) adds a bound on space. |
| [flushes](flushes.md) | The device starts on a write that looks like a journal's commit, before its flush arrives. | No. [one-sync](one-sync.md) replaced it. |
| [one-sync](one-sync.md) | A small flush syncs one copy, in sectors that each have a checksum. Sharing a sync among disks gained nothing. | Yes. |
| [unsynced-disks](unsynced-disks.md) | A disk that cannot outlive its job is not synced. | No. [every-disk-is-synced](every-disk-is-synced.md) overturned it. |
| [every-disk-is-synced](every-disk-is-synced.md) | Every flush reaches the device, and disks that earlier releases left unsynced keep their mark. | Yes. |
| [full-host](full-host.md) | An overlay grows only while it is at most eight times the free space. | Yes. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| A log that is only appended to | Flushes are faster with zeros written ahead. | [overlay](overlay.md) | e9e17c6 |

## Disks and jobs

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [node](node.md) | systemd holds the sockets over a restart, and a VM's folder appears by a rename. | Yes. [filling-hosts](filling-hosts.md) has today's warming. |
| [node-boundaries](node-boundaries.md) | Disks' lives, boots, the data folder and tasks are packages apart from `Node`. | Yes. |
| [one-disk-one-job](one-disk-one-job.md) | The node knows a disk's users as processes, and the first to write is the writer. | Yes. [unsure-clients](unsure-clients.md) settles processes that the node cannot see. |
| [disks-that-end](disks-that-end.md) | The node ends a disk when its job's process has gone, or its time to live is over. | In part. [disk-life](disk-life.md) and [job-processes](job-processes.md) overturned who decides and what is ended. |
| [unsure-clients](unsure-clients.md) | The node serves only processes that it can see, and deletes no disk without evidence that it knows them all. | Yes. |
| [disk-life](disk-life.md) | One state machine in the node decides every change in a disk's life. | Yes. |
| [job-processes](job-processes.md) | A supervising process ends everything that a job started. | Yes. |
| [idle-jobs](idle-jobs.md) | The node tells each job of its disk over one lasting connection. A job keeps its three Go processes. | Yes. Its memory and threads missed their targets. |
| [disk-ledger](disk-ledger.md) | A job's disk is published only on the node's durable word that no request failed. | Yes. |
| [job-verdicts](job-verdicts.md) | A job that leaves a guest on its disk has failed, a dropped guest is trouble, and placeholders belong to the innermost `run`. | In part. [verdict-by-open-disk](verdict-by-open-disk.md) overturned how a guest is recognised. |
| [verdict-by-open-disk](verdict-by-open-disk.md) | A job is judged by who has its disk open, and fails where that does not decide. A cancel is held back for at most 5 s. | Yes. |
| [incomplete-disks](incomplete-disks.md) | The node refuses the commit of a disk that may lack a write, unless a typed flag overrules it. | Yes. |
| [disk-at-a-path](disk-at-a-path.md) | A lasting socket is a link and a fence. A file is FUSE in a process of its own, connected while the file is open. | Yes. |
| [kubernetes](kubernetes.md) | Pods mount a folder in which the node remakes their sockets, and a third pod holds the shared files. | Yes. |
| [stamped-saves](stamped-saves.md) | Each run of a libvirt domain gets a random stamp in its XML, by which its save is matched to the disk. | Yes. |
| [one-writer-for-a-file](one-writer-for-a-file.md) | A mounted file is its disk's only writer, so the kernel caches it like any other, and no page needs a lease. | Yes. |
| [how-a-file-ends](how-a-file-ends.md) | An open file is pinned, so an end with a handle open is a forced one. A write-back leaves out what was written directly since its page was filled. | Yes. |
| [several-disks](several-disks.md) | A VM's disks are slots of one overlay, under one record, so they have one life. | Yes. |
| [commit](commit.md) | The command, and not the node, publishes a disk, and reads only what changed. | Yes. |
| [waiting-for-images](waiting-for-images.md) | Jobs wait for an image by one long poll for each host, which is only a hint. | Yes. |
| [origins-away](origins-away.md) | Hosts save the names and tags that origins announce, and boot from those in an outage. | In part. [confirmed-names](confirmed-names.md) has a job ask for that. |
| [confirmed-names](confirmed-names.md) | A bare name needs the log's word, as a tag does. Only a digest or `--stale-ok` does without it. | Yes. |
| [standalone](standalone.md) | `run --standalone` has a node inside the command, with a shared cache over direct links in place of the swarm. | Yes. |
| [command-start](command-start.md) | Commands start faster within one program, and the lab stays in it. | Yes. A start costs about half of what it did, and the aim was a third. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| A disk's socket is named after its VM | An old guest could reconnect to a new job's disk. | [node](node.md) | The parent of 46cbf2c |
| Leases for a file's cached pages | They missed writes on Linux 6.1 and 6.12, and made small reads 14 times slower. | [one-writer-for-a-file](one-writer-for-a-file.md) | 7247799c |
| A file without asynchronous direct I/O | Queued AIO took two to three times as long. | [one-writer-for-a-file](one-writer-for-a-file.md) | 2a07ec87 |
| Uncached handles for a file's direct writer | They were twice as fast from threads, but a store to a mapping could undo a write. | [testing/mounts](testing/mounts.md) | efef9856 |
| Patching a write-back until the direct write's drop | A sixth of the writes were still undone on Linux 6.1 and 6.12. | [how-a-file-ends](how-a-file-ends.md) | 966a44ae |
| A descriptor of its own for the dropper of pages | A dead file's reader hung all the same on Linux 6.1 and 6.12. | [testing/mounts](testing/mounts.md) | 72867298 |
| Polling in the relay of a disk's file | It sped up only single small reads, and kept a processor busy. | [disk-at-a-path](disk-at-a-path.md) | 7846da4 |
| One processor from before the libraries' initialisers | It depends on Go's order of packages, and gained nothing over the simpler way. | [command-start](command-start.md) | c7ac427 |

## Images and publishing

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [piece-format](piece-format.md) | Pieces are cut by content at 4 KiB blocks, compressed with zstd, and indexed by a tree. | Yes. [libzstd](libzstd.md) changed the encoder. |
| [parts](parts.md) | An image's parts lie after its disk in one index, and only the root page lists them. | Yes. |
| [shared-files](shared-files.md) | The node serves an image's parts through one FUSE mount, which has no owner: each of its users keeps it alive. | Yes. |
| [snapshots](snapshots.md) | A stand-in for QEMU lets any command save or resume a guest, and both sides compare their machines through QMP. | Yes. |
| [timing-resumes](timing-resumes.md) | A resume's time goes to four starts of this program and to QMP, and the origins' 2.68 copies were one copy of the whole image. | Yes. Two targets are missed. |
| [publish](publish.md) | An image is cut in parallel with the same digest on any number of cores, and stored in packs. | Yes. [publish-cost](publish-cost.md) changed how stored pieces are recognised. |
| [publish-cost](publish-cost.md) | New pieces use a faster level of zstd, and a seal confirms an old piece without decoding it. | The seal does. [libzstd](libzstd.md) replaced the encoder, and [next-release](next-release.md) the reading of every old piece. |
| [libzstd](libzstd.md) | libzstd compresses new pieces where there is a C compiler, and stored pieces keep their names. | Yes. |
| [next-release](next-release.md) | Origins scrub their stores, so that a publish can trust receipts and need not read old pieces. | The scrub does. A publish [reads what it reuses](bugs/X3-publish-trusts-rotten-piece.md) again. |
| [skimming](skimming.md) | A next release is hashed in the core's cache and holds no bytes, and origins pass new pieces on to each other. | Yes. |
| [first-pass](first-pass.md) | A file on tmpfs is read once if no writer opened it, which was the publisher's kernel time. | Yes. |
| [following-the-build](following-the-build.md) | A draft sends an unfinished file's pieces, and the finished file is read and proven as ever. | Yes. |
| [fewer-bytes](fewer-bytes.md) | ext4's directories are cut apart, and slow links carry recipes that refer to old blocks. | Yes, though `landing` misses its target. |
| [landing-timeline](landing-timeline.md) | A trace of `landing` until guests attach, and a cheaper check of recipes' donors. | Yes, though `landing` still misses its target. |
| [bootable-then-safe](bootable-then-safe.md) | A name is bound before the origins reread what it reuses, and its tags move afterwards. | Yes. |
| [rereading](rereading.md) | One reading of reused pieces serves every publish. Origins share a release's, and it yields to guests by their latency. | Yes. Hosts' reading of their shares was built and taken out. |
| [reading-beside-sending](reading-beside-sending.md) | A publisher reads on while pieces wait for the link, and uses recipes and the direct route only on full links. | Yes. |
| [relay-or-direct](relay-or-direct.md) | An upload times both ways, and has origins relay its pieces only if that is quicker. | Yes. |
| [mending-from-hosts](mending-from-hosts.md) | An origin fetches from the hosts what no origin has. | Yes. |
| [early-publish](early-publish.md) | With `--early`, pieces wait in a spool on the publisher's disk, and origins pull what guests ask for. | Yes. |
| [reading-the-change](reading-the-change.md) | An overlay or a reflink copy is read only around its changes, until its cuts meet those of its base. | Yes. |
| [the-piece-table-on-disk](the-piece-table-on-disk.md) | The piece table is sorted runs in files, each section of an index has a set of rows, and `gc` marks beside publishes. | Yes. |
| [reading-images](reading-images.md) | Swarmboot reads qcow2 itself, and refuses input that is ambiguous, in use or unproven. | Yes. |
| [sources-apart](sources-apart.md) | Opening and proving a source is one package, and cutting it is another. | Yes. |
| [sources](sources.md) | `publish` unpacks files and pulls container disks, and `xz` is an outside program. | Yes. [judging-sources](judging-sources.md) changed the rules for bombs and ambiguous files. |
| [proving-sources](proving-sources.md) | Bytes get a name only by a checksum, the kernel's guarantee, or two readings that agree. | Yes. |
| [checking-foreign-formats](checking-foreign-formats.md) | The publisher checks other hypervisors' tables before QEMU reads them. | Yes. |
| [judging-sources](judging-sources.md) | Every layer of a source is judged alike, and only `--force-raw` ignores a header. | Yes. |
| [source-times](source-times.md) | Each kind of source is timed beside its floor, and uncompressed VMDK, VHD, VHDX and VDI images are read in place. | Yes. |
| [export](export.md) | A reader asks the origins directly at the lowest urgency, and writes raw or qcow2 itself. | Yes. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| A piece format of our own, called planes | It decoded up to twice as fast, but its assembly would have to be kept up for good. | [piece-format](piece-format.md) | 0401cd6 |
| A zstd encoder of our own | It was faster, but 500 lines of bit-level code would decide every piece's name. | [publish-cost](publish-cost.md) | 252db5b |
| A publish's heap in huge pages | The trick sometimes did not take, and the whole wait gained nothing. | [publish-cost](publish-cost.md) | e51d65e |
| Level 9 of zstd, for fewer bytes on the links | The whole wait was no shorter. | [bootable-then-safe](bootable-then-safe.md) | 4b7ed0c |
| No host fetches during an upload | The whole wait was no shorter. | [bootable-then-safe](bootable-then-safe.md) | 1ea16dd |
| Holding an early upload back until the digest is known | It took 6.21 s against 6.27. | [early-publish](early-publish.md) | 41e52ff |
| Not asking the origins about a base's index pages | It gained nothing. | [reading-the-change](reading-the-change.md) | cb74d68 |
| Reading a source without filling the page cache | It was slower. | [source-times](source-times.md) | 3659cac |
| Dealing a rereading in stretches | It gained nothing on a small image, and has no figures on a large one. | [reading-beside-sending](reading-beside-sending.md#rereading) | 8d08cb0d |
| Mapping the source | It was half as fast as reading. | [first-pass](first-pass.md) | 46e7f540 |
| Cutting the directories of XFS and NTFS apart | Real rebuilds had as many new bytes. | [fewer-bytes](fewer-bytes.md) | 2384eabc |
| More room for an overlay's segments | The publish was bound by processors. | [whole-wait](whole-wait.md) | 37421c5 |

## Names, origins and collection

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [origin-catch-up](origin-catch-up.md) | Origins agree without a leader, through claims, witnesses and holds. | Only the copying of pieces does. [catalogue](catalogue.md) replaced the rest. |
| [removed-names](removed-names.md) | Hosts hear of removed names, so that they do not attach them from memory. | The aim does. [catalogue](catalogue.md) replaced the mechanism. |
| [catalogue](catalogue.md) | Names, tags and hosts are facts that merge in any order, and hosts release an image before it is freed. | Only the hosts' releases do. [one-log](one-log.md) replaced the merge. |
| [keeping-images](keeping-images.md) | A copy of a host becomes a new host, commits are counted apart, and the catalogue is bounded. | Yes, but [doubt](doubt.md) closed most of what it left open. |
| [doubt](doubt.md) | A host is also its machine, and an origin that knows no other listens to the hosts before it decides. | The first part does. [one-log](one-log.md) replaced the rest with a trash and receipts. |
| [one-authority](one-authority.md) | The catalogue alone says what a name means, and the store follows it. | The rule does. [one-log](one-log.md) replaced the notices and the single file that upheld it. |
| [one-log](one-log.md) | Names, tags and hosts are a state machine behind one log, and a removed image waits a week after any restart. | Yes. |
| [council](council.md) | A Raft log whose members repair old and empty disks before they vote, and wait for a disk only to acknowledge. | Yes. |
| [procedures](procedures.md) | Each procedure of the runbook and of the origins' page runs as a test. | Yes. |
| [two-histories](two-histories.md) | After a restore, members choose between logs by the users' changes, and keep the one that loses. | Yes. |
| [departing-hosts](departing-hosts.md) | A host leaves by ending its ID, and an ephemeral one lapses by the clock of the log. | Yes. |
| [tag-order](tag-order.md) | Every publish promises its tags in its first entry, and a repeat voids what is older without entering the history. | Yes. |
| [roots-of-gc](roots-of-gc.md) | `gc` has one set of roots, to which every user of an image adds itself. | Yes. |
| [labels](labels.md) | Labels stay off the records that hosts get, sizes are worked out on demand, and a repeated `tag --back` undoes nothing more. | Yes. |
| [backups](backups.md) | A backup copies packs with no lock, keeps `gc` away for the last few, and is always a new folder. | Yes. |
| [backups-in-a-bucket](backups-in-a-bucket.md) | A bucket has objects that never change and a manifest for each backup, with no lock, and the store's own check reads it back. | Yes. |
| [copied-logs](copied-logs.md) | A member notices that its store is a copy, and a backup answers only the farm's own key. | Yes. |
| [seats-have-holders](seats-have-holders.md) | A seat belongs to a store or a socket, and in a pair it goes to another machine only by `replace`. | Yes. |
| [many-names](many-names.md) | Records stay in memory and are reviewed in turn, origins exchange differences, and releases keep samples for the guess of a parent. | Yes. |

| A design that lost | Why | Entry | Commit |
|---|---|---|---|
| Origins agree without a leader, through claims and holds | It was released in 0.1.0, and replaced by the next design. | [origin-catch-up](origin-catch-up.md) | de13a33 |
| Names and tags are facts that merge in any order | It was released in 0.2.0 to 0.4.0. A lost or restored disk could change what a name meant. See [one-log](one-log.md). | [catalogue](catalogue.md) | bd3661c |
| `gc` marks a name as freed before it deletes anything | An origin restored from a backup could then lose data. | [fourth-check](fourth-check.md) | 03c432b |

## Keys and settings

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [teams](teams.md) | A prefix limits what a key reads, by guarding only root pages. | Yes. |
| [contributor-keys](contributor-keys.md) | Jobs get a role that can only add images under a prefix. | Yes. |
| [rotation](rotation.md) | Daemons report their key's step of a rotation, and `farm` lists those that differ. | Yes. |
| [revocation](revocation.md) | The farm's key signs revocations, which members and hosts exchange outside the log. | Yes. |
| [strict-settings](strict-settings.md) | One wrapper round every flag's parser refuses empty values and sizes that cannot be meant. | Yes. |
| [paths-are-no-addresses](paths-are-no-addresses.md) | One check after the parser refuses an address in place of a folder or a file. | Yes. |
| [ordinary-machines](ordinary-machines.md) | A store's folder is private, exit code 2 means wrong settings, and config numbers are read as written. | Yes. [job-processes](job-processes.md) changed when systemd restarts a daemon. |

## Watching a farm

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [monitoring](monitoring.md) | Metrics are written without a library, and the origin renders the live page. | Yes. |
| [honest-figures](honest-figures.md) | Figures count what has not finished, and a boot ends at a lull. | Yes. [live-page](live-page.md) adds that a job's end ends its boot. |
| [why-a-storm-is-slow](why-a-storm-is-slow.md) | A storm's time is divided among the publish, the farm's parts and the guest, and blamed on the part that has grown. A flow of jobs is no storm. | Yes. |
| [blame](blame.md) | A wait counts against the attach, the node, the origins, the peers or the disk, and a storm that is known in part says so. | Yes. |
| [unanswered-reads](unanswered-reads.md) | A read counts whether or not it is answered, and a pause of the node is reported by itself. | Yes. |
| [live-page](live-page.md) | An image's boots are shown storm by storm, and trouble outlasts a restart. | Yes. |

## Code, the lab and tests

| Entry | The design that it chose | Does it stand? |
|---|---|---|
| [layout](layout.md) | The tree is in layers that the linter enforces. | Yes. |
| [parts-of-the-origin](parts-of-the-origin.md) | Uploads, the replica, records and hosts each have a package with its own state. | Yes. |
| [old-programs](old-programs.md) | A farm rolls only from the last release. Older programs are told by what they leave out, and refused (N2740). | Yes. |
| [lab](lab.md) | Stand-in guests check generated blocks without holding the image. | Yes. |
| [rival](rival.md) | The libtorrent rival lives in this repository, under the lab's guests and network. | Yes. |
| [simulator](simulator.md) | The simulator runs the real scheduler, with processor costs fitted to real storms. | Yes. It does not predict worst reads. |
| [farm-shapes](farm-shapes.md) | One description of an uneven farm serves real storms, the simulator and the history check. | Yes. |
| [faults](faults.md) | Each named fault has a test on real processes that makes sure it is felt. | Yes. |
| [history-check](history-check.md) | A pure function judges a record of a farm under random faults. | Yes. [history-check-gaps](history-check-gaps.md) extends it. |
| [history-check-gaps](history-check-gaps.md) | The check gained large images, shaped links, long faults and full caches. | Yes. |
| [third-check](third-check.md) | The history check gained origins that fail in turn, clones, replaced origins, failed commits and full disks. | Yes. |
| [testing/history-with-a-log](testing/history-with-a-log.md) | The history check judges names and tags by linearizability, with witnesses, blackouts and killed commands. | Yes. |
| [whole-examples](whole-examples.md) | The tests type the examples' commands, against a small Debian disk with cloud-init. | Yes. |
| [unsteady-tests](unsteady-tests.md) | Planted delays find the tests that wait for the wrong event. | Yes. |
| [virtual-clock](virtual-clock.md) | The tests of whole daemons run on a virtual clock and an in-memory network. | Yes. |
| [ci-lanes](ci-lanes.md) | CI runs in lanes side by side, each with its own cores, network and file system. | Yes. |
| [one-harness](one-harness.md) | Scripts are filed by subject, and share one preamble and one sandbox. CI has six lanes. | Yes. |
| [plain-manual](plain-manual.md) | Limits stand under the promises that they bound, and the manual is in whole sentences. | Yes. |

## Measurements and checks

These entries choose no design. Each holds for the commit that it names, and [the performance page](../docs/performance.md) has the
current figures. [testing/](testing) has the other testers' reports, with the leads that nobody has tried.

| Entry | What it records |
|---|---|
| [whole-wait](whole-wait.md) | Publish and storm in one run on 40 and 400 hosts, a fifth of the large farm, failures at the peak, and 1,000 nodes. |
| [where-the-time-goes](where-the-time-goes.md) | A next release of 30 GB on 400 hosts at 0.6.0, by phase and by machine, beside the limit. Half of the wait is the publish, and the tail is stolen processors. |
| [where-the-time-goes-2](where-the-time-goes-2.md) | After the work on publishing, a next release is quicker on one machine, but not on 400 hosts, where the publisher's reading decides it. |
| [where-the-time-goes-3](where-the-time-goes-3.md) | On five racks with both builds in turn, reads are level, and the origins' disks decide the publish. |
| [machines-0.7.0](machines-0.7.0.md) | 0.7.0 on separate machines: 400 hosts in turn with 0.6.0, a part of the large farm, and 1,000 nodes with failures. |
| [rivals-0.7.0](rivals-0.7.0.md) | Every storm, command and front end of 0.7.0 beside 0.6.0, dnbd3 and the first working version, and each target beside its figure. |
| [earlier-figures](earlier-figures.md) | What builds from 0.2.0 until 0.7.0 measured, beside the rivals and the first working version. |
| [release-0.6.0](release-0.6.0.md) | What the fixes of 0.6.0 cost. |
| [release-0.7.0](release-0.7.0.md) | What the changes of 0.7.0 cost a storm. |
| [release-0.5.0](release-0.5.0.md) | The upgrade from 0.4.0 under guests, the fixtures of a killed node, and the README's steps. |
| [size-of-the-origin](size-of-the-origin.md) | Why the origin's code grew, although the log was meant to shrink it. |
| [a-machine-each](a-machine-each.md) | Storms of 400 hosts on 400 machines, beside 0.2.0. [inlets](inlets.md) follows from it. |
| [separate-machines](separate-machines.md) | Storms of 400 hosts on a real network. [overload](overload.md) and [gathering](gathering.md) follow from it. |
| [one-machine-scale](one-machine-scale.md) | What grows with the farm, up to 1,000 nodes on one machine. [farm-costs](farm-costs.md) has the cures. |
| [real-guest](real-guest.md) | What real Linux guests showed that trace replays hide. |
| [command-times](command-times.md) | What the everyday commands take on 400 nodes. |
| [final-check](final-check.md) | What independent checks of each release found. [commits-stay-put](commits-stay-put.md) overturned one verdict, and [third-check](third-check.md) replaced its count of descriptors. |
| [fourth-check](fourth-check.md) | The promises held on 9c4537e, with clones at one address, relayed publishes and inlets too. |
| [newcomer](newcomer.md) | Where a model that knew only the manual stumbled in three tasks. |
| [manual-disagreements](manual-disagreements.md) | How 18 places where the manual contradicted itself were settled. |
| [restored-promises](restored-promises.md) | The promises that returned to the manual, each with its test, and how 16 more disagreements were settled. |
| [testing/restores](testing/restores.md) | Five finds about copied logs and votes that move, what held on four file systems, and three tests that had become weaker. |
| [testing/uneven-farms](testing/uneven-farms.md) | What held for sites, speeds and upgrades, and which tests failed by chance. |
| [testing/several-disks-and-files](testing/several-disks-and-files.md) | Eight faults of files and the libvirt hook, and what held for several disks. |
| [testing/dense-hosts](testing/dense-hosts.md) | Two faults of the write queue, what held under deep queues and failing disks, and five tests that failed by chance. |
| [testing/fleet-keys-and-labels](testing/fleet-keys-and-labels.md) | Nine faults of revocation, expiry, backups and departures, and what held for tags, ephemeral hosts and outages. |
| [testing/standalone-and-data-path](testing/standalone-and-data-path.md) | Six faults of standalone runs, exports, files and an example, and what held for the pool of workers and for publishing. |
| [testing/links](testing/links.md) | Two ways in which a clone lost its original's disk, a drain of the wrong host, and a review of the links' records. |
| [testing/stages-and-changes](testing/stages-and-changes.md) | Six faults of staged publishes, `--base`, `verify` and `--wait`, and what held for overlays and reflink copies. |
| [testing/gaps](testing/gaps.md) | A second reading of the fixes to verdicts, dead files and saves: seven more faults fixed, and one left open. |
| [testing/ends](testing/ends.md) | Sound work on a `--file` under pauses and restarts, two fixes of forced unmounts, and ways to close N2927. |
| [testing/emptied-majority](testing/emptied-majority.md) | Two faults of an emptied majority, both fixed, and a second reading of four fixes. |
| [testing/verdicts](testing/verdicts.md) | Five faults in the verdicts and commits of 0.7.0, and what held for restarts, saves and unanswered reads. |
| [testing/costs-and-gaps](testing/costs-and-gaps.md) | What the fixes of 0.4.0 cost together. |
| [testing/core-record-0.6.0](testing/core-record-0.6.0.md) | A record under 392 faults held, and a reading of the catalogue found six bugs |
| [testing/core-record-0.5.0](testing/core-record-0.5.0.md), [clients and connectors](testing/clients-and-connectors-0.5.0.md), [operator](testing/operator-0.5.0.md) | 26 new faults in 0.5.0, and what held. |
| [testing/clients-and-connectors-0.6.0](testing/clients-and-connectors-0.6.0.md) | 14 faults of jobs, files and the libvirt hook, and what held. |
| [testing/fixes-of-jobs](testing/fixes-of-jobs.md), [gc and tags](testing/fixes-of-gc-and-tags.md), [the log](testing/fixes-of-the-log.md) | 19 faults in and beside those fixes, and what held. |
| [testing/mounts](testing/mounts.md) | Three wrong answers and a hang in a cached `--file`, and what held. |
| [testing/marks](testing/marks.md) | Three ways in which lost stores went unnoticed, one that stays, and what held in new and growing farms. |
| [testing/pages](testing/pages.md) | A node without `/sys` beside a dead `--file`, and a second reading of that file's fixes and tests. |
| [testing/fixes-of-files-and-formats](testing/fixes-of-files-and-formats.md) | Seven faults in the fixes of `--file` and of source formats, and what held. |
| [testing/fixes-of-backups-keys-and-reads](testing/fixes-of-backups-keys-and-reads.md) | Six faults in the fixes of backups, keys, placing and the libvirt hook, and what held. |
| [testing/fixes-of-warming-and-reports](testing/fixes-of-warming-and-reports.md) | One regression in standalone reads, and what held in early uploads over a slow link. |
| [testing/vhost-user-and-the-api](testing/vhost-user-and-the-api.md) | Two faults in the API and the libvirt hook, and what held on vhost-user-blk. |
| [testing/finding-the-rooms](testing/finding-the-rooms.md) | Fifteen changes looked up in the guide to the code, seven small bugs of the page and of boxes, and five words with one meaning each. |
| [testing/second-reading](testing/second-reading.md) | The rewritten manual beside that of 0.6.0, and seven small fixes tried on a real farm. |
| [testing/record](testing/record.md) | A record of clients under 390 faults, three finds about names and paths, and what held in half-upgraded farms. |
| [testing/spends](testing/spends.md) | Two ways to spend a name, two causes of one chance failure, and what held for followed builds and the dealt rereading. |
| [testing/earlier-cases](testing/earlier-cases.md) | The earlier bugs' 356 scripts against 0.7.0, one regression, and a second reading of the harness and the virtual clock. |
| [testing/whole](testing/whole.md) | Two ways to publish a part with the wrong bytes, what held for parts, and a reading of the manual's new passages. |
| [testing/flushes](testing/flushes.md) | The WAL under power losses on three file systems, larger folios for it, and three wrong answers of a mapped `--file`, one still open. |
| [testing/reads-and-detours](testing/reads-and-detours.md) | Three faults of the scheduler, all fixed, and what held under cuts and in a rolling upgrade. |
| [testing/testers-fixes](testing/testers-fixes.md) | A way around the rule on background jobs of a builder, and why a copy must pin the store. |
| [testing/chance-first-uploads](testing/chance-first-uploads.md) | Two races in the set-ups of new tests, one of which shows that an index page can overtake its pieces. |
| [testing/snapshots](testing/snapshots.md) | Nine faults of snapshots and shared files, all fixed, and what held under kills. |
| [testing/buckets](testing/buckets.md) | A bad backup that was called checked, three ways to bury a good one, and why plain http needs a checksum. |
| [testing/pods](testing/pods.md) | A host's user could give a pod another image, and one pod's lock stopped all others. Disks held through restarts of the host. |
| [testing/teams](testing/teams.md) | An early publish that heard another team's hashes, a standalone resume that hung, six more faults, and what a prefix costs. |
| [testing/speed](testing/speed.md) | Rot on one origin could make a publisher read its source twice. The changes for speed held under kills, rot and the race detector. |
| [testing/chance](testing/chance.md) | The new tests held on crowded cores and in a PID namespace. A lookup had begun to wait for an origin's hung device. |
| [testing/chance-units](testing/chance-units.md) | The packages' tests held with yields and pauses planted in the runtime. One test of files killed a server before it had connected. |
| [testing/chance-scripts](testing/chance-scripts.md) | Planted delays found races in the scripts' own `kill` and in six set-ups, and none in the product. |
| [testing/chance-farms](testing/chance-farms.md) | QEMU 7.2 can panic a sound guest, starved hosts never measure their links, and a starved node exceeds a small budget. |
| [testing/chance-timed](testing/chance-timed.md) | How near each timed script comes to its limit, the worst reads of the open bugs, and two scripts that could fail by chance. |
| [testing/manual-0.7.0](testing/manual-0.7.0.md) | Four commands of the manual failed as printed, and the node's pod requested too little memory. The check of an upgrade did not finish. |
| [testing/second-reading-0.7.0](testing/second-reading-0.7.0.md) | The last small fixes held on a farm, but one let a write be answered early. A check of teams had no test, and little code was needless. |
| [testing/promises-0.7.0](testing/promises-0.7.0.md) | An outside checker found no broken promise, in the new features either. The package's upgrade held under Linux guests, and nine clones panicked from a bug of QEMU 7.2. |
| [testing/changed-tests-0.7.0](testing/changed-tests-0.7.0.md) | The changed tests are as strict as before. A known issue without a script would have failed CI. |
