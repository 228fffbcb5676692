# Swarmboot beside other systems

Several systems start many machines from one image by fetching only what is read, and by letting hosts serve each other. They
differ most in how a host decides whom to ask. This page compares the designs, and says what evidence stands behind each
comparison. [performance.md](../docs/performance.md) has the current figures.

| System | A host gets a block from | It fetches ahead by | Evidence on this page |
|---|---|---|---|
| Swarmboot | A host in its own rack, chosen by the block's hash. That host asks one host in the whole farm, which asks an origin | Earlier boots, which it records itself and carries over to a new release | **Measured** |
| VMTorrent | Any BitTorrent peer that has announced it | A profile of earlier runs | **A stand-in was measured**; the original was only read about |
| virtman | Its parent in one binary tree | An optional prefetch | **Read**, and its shape was modelled; never run here |
| Dragonfly | Parents that a scheduler picks for each download | Nothing that is specific to a boot | **Measured once**, outside this repository |
| DADI | Its parent in a tree for each image layer | Replaying a recorded start | **Read**; never run here |

In Swarmboot, every host can work out whom to ask for a [piece](../docs/architecture.md) from the piece's hash and the list of hosts,
without consulting a server. Requests for one piece therefore meet at the same hosts and are merged, even in the first second,
when nobody holds anything. Different pieces take different routes, so all hosts share the uploading. The price is that every host
must know the list of hosts, and must relay pieces that its own guests may never read. [architecture.md](../docs/architecture.md) has the
details.

## VMTorrent

VMTorrent [1] streams a VM's image over BitTorrent. It fetches on demand, ranks blocks by urgency, and prefetches from a profile.
Its authors report times close to a local disk's with up to 100 VMs. Swarmboot uses the same three ideas.

The difference is that a BitTorrent peer can be asked only for what it has already announced. When many hosts with empty caches
boot at once, they all want a piece at the same moment, so they either wait for an announcement or all turn to the seed. A
Swarmboot host asks a peer that does not have the piece yet, and that peer fetches it once for everybody. Swarmboot also
compresses pieces and names them by content, so a host's cache still serves a rebuilt release. A torrent's pieces lie at fixed
offsets, and a rebuild moves the files across them.

**Measured:** VMTorrent's own code was not run. [A stand-in built on libtorrent](rival.md#what-the-rival-does) was, which adds
read-ahead, seeds that avoid sending a piece twice, and a profile that carries over to a new release. `bench/storms.sh` runs the
same storms on it and on Swarmboot. Part of any gap comes from compression, which the stand-in lacks, and not from routing.

## virtman

virtman implements VMThunder [2] for OpenStack. Each host caches the blocks that it reads and offers them to its children over
iSCSI. A central service, volt, gives each new host the first free place in a binary tree for the image [3]. The project reports
booting 160 VMs on 160 hosts at 1 Gb/s in 18 s with prefetching.

Its limit is the tree and not the central service, which handles only bookkeeping. **Read from its code,** at 400 hosts:

- The tree has 8 levels, and each level waits for the one above it to be ready.
- Half of the hosts are leaves, and upload nothing.
- The top two hosts carry every read that only one guest makes.
- If a tenth of the hosts die, nearly half of the rest are below a dead one until the tree is repaired.
- No block is verified, so a host passes any damage on to all below it.

**Modelled:** in a [queueing model](routing.md) of 400 hosts, the slowest boot took several times as long with one tree
as with Swarmboot's routes. The model leaves out processor time, so it ranks the designs but does not predict their times.

## Dragonfly

Dragonfly [4] distributes files and container images. A scheduler tracks each download and gives each peer its parents, and a seed
peer fetches from the source. It is far more general than Swarmboot, but it does not present a disk. If a disk is built on top of
it, each range that a guest misses becomes a download that has to be scheduled while the guest waits.

**Measured once:** with nbdkit presenting the disk, Dragonfly was slower than both Swarmboot and the libtorrent stand-in in
[one small storm](rival.md#dragonfly). Give that little weight. It was one lightly tuned run, its harness is not in
this repository, and it says nothing about Dragonfly's newer client or about the jobs that Dragonfly is made for.

## DADI

DADI [5] presents a container image's layers as a block device, and fetches compressed chunks as they are read. In a large
cluster, root servers arrange the hosts in a tree for each layer. A miss climbs the tree until it meets a cache, and a host whose
parent fails asks the root for another. Its authors report starting 10,000 containers on 1,000 hosts within 4 s, and use it in
production. Swarmboot has no such record. The figure cannot be compared with Swarmboot's, since starting a container is not the
same work as a boot that reads 700 MB.

DADI is the closest design: both serve blocks, compress them separately, and let a parent fetch what it lacks. DADI shares data
between releases through common layers and checks chunks with a CRC. Swarmboot needs no layers, since it finds equal content
wherever it has moved, and it checks every piece against a SHA-256 that a peer cannot forge. A tree for each layer suits hosts
that read the same blocks in the same order. A route for each piece also spreads the reads that guests do not share.

If you start containers from a registry, look at DADI or Dragonfly first. Swarmboot serves only whole disks.

## Sources

The papers' figures and outlines are taken from their abstracts. DADI's tree, prefetch and CRC are taken from others' published
summaries of its paper.

1. Reich, Laadan, Brosh, Sherman, Misra, Nieh and Rubenstein,
   [VMTorrent: Scalable P2P Virtual Machine Streaming](https://systems.cs.columbia.edu/archive/pub/2012/12/vmtorrent-scalable-p2p-virtual-machine-streaming/),
   CoNEXT 2012.
2. Zhang, Li, Wu, Li, Li, Peng and Lu,
   [VMThunder: Fast Provisioning of Large-Scale Virtual Machine Clusters](https://doi.org/10.1109/TPDS.2014.7), IEEE Transactions
   on Parallel and Distributed Systems 25(12), 2014.
3. [vmthunder/virtman](https://github.com/vmthunder/virtman), and `volt/executor/impl_btree.py` in
   [vmthunder/volt](https://github.com/vmthunder/volt).
4. Dragonfly's documentation: [system design](https://d7y.io/docs/development-guide/system-design) and
   [the scheduler](https://d7y.io/docs/concepts/terminology/scheduler).
5. Li, Yuan, Du, Ma, Liu and Hsu,
   [DADI: Block-Level Image Service for Agile and Elastic Application Deployment](https://www.usenix.org/conference/atc20/presentation/li-huiba),
   USENIX ATC 2020.
