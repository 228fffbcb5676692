# What each kind of source costs

A reflink copy, a block device, a URL and packed files had not been timed since publishing got its stages and proofs. Two gaps had no explanation: a VMDK or VHDX image
of 1 GiB took [1.3 s more than its two steps](whole-examples.md#other-tasks-beside-their-floors), and an uncached raw file took [twice the system time of bd3661c](reading-the-change.md#whole-readings).

## Each kind

`bench/kinds.sh` publishes a generated release of 1 GiB, with 4% new, into a store on tmpfs that has the last one. Files are on XFS on a loop device, and in the page cache.
The builds took turns on 8 cores of a busy VM. Every run is listed, in seconds, and all gave one digest. The tool does no more than read the source once.

| Source | 04e7de29 | bd3661c | The tool | Which is |
|---|---|---|---|---|
| A raw file | 0.45, 0.42, 0.40 | 0.39, 0.42, 0.38 | 0.05, 0.05, 0.06 | `cat` |
| A reflink copy | 0.45, 0.42, 0.45 | 0.44, 0.45, 0.50 | 0.00, 0.01, 0.01 | `head`, for 40 MiB |
| A block device | 0.77, 0.80, 0.68 | 1.35, 1.14, 1.37 | 0.16, 0.12, 0.16 | Direct `dd` |
| An https URL | 2.73, 2.54, 2.34 | 2.67, 2.14, 2.61 | 1.40, 0.96, 1.28 | `curl` |
| The same with `--sha256` | 1.57, 1.68, 1.47 | 1.43, 1.48, 1.51 | 0.83, 0.83, 0.85 | `openssl sha256` |
| `.raw.zst` | 1.83, 1.48, 1.65 | 1.57, 1.71, 1.63 | 0.95, 1.05, 1.16 | `zstd` |
| `.raw.gz` | 5.91, 7.03, 6.39 | 6.29, 5.83, 6.60 | 6.02, 4.91, 6.12 | `pigz` |
| `.raw.xz`, many blocks | 4.77, 4.87, 4.86 | 4.71, 4.69, 4.74 | 3.62, 3.59, 3.62 | `xz -T0` |

The raw file's 0.4 s is work that every source has: hashing, compressing what is new, and the store's rereading. A device and a URL with no checksum are
[read twice](proving-sources.md), so twice the tool is their floor. With those two counted, no row's median has more than 0.2 s left over, except xz with 0.8. It fills all 8 cores, and
[two tries at its pipe](sources.md#beside-curl-and-the-tools) gained nothing.

A reflink copy gains nothing here, since a store has one stage and rereads before it binds. To two origins at 1 Gb/s (`bench/changes.sh 2GB 80 reflink`), it was bootable after
0.51, 0.46 and 0.45 s, and safe after 0.64, 0.57 and 0.56. bd3661c took 0.85, 0.64 and 0.61. The link needs about 0.3 s.

## Reading other hypervisors' images in place

These were the worst gap. `qemu-img convert` wrote the whole disk to a scratch file before publishing began. The unexplained 1.3 s was a *third* step: that timing had its files on tmpfs,
where the kernel cannot vouch for what qemu-img reads, so the image is first copied through the proving reader.

| Option | Verdict |
|---|---|
| Read through `qemu-nbd` | Not tried. It adds a socket and a copy for every byte. |
| Parse all four formats here | Not tried. QEMU's checks of headers, logs and parents would have to be written again. |
| **Let QEMU check and map the image, and read the data in place** | Chosen. `qemu-img map` already ran, to find truncation. |

QEMU gives no offsets for VHDX, so its block table is read here, once QEMU has accepted the file. Anything unusual is still converted: compressed grains, several files, a parent,
an unknown state of a block, or a map with more data than the file holds.

| Source | Converted | In place | `qemu-img convert` alone |
|---|---|---|---|
| VMDK | 2.24, 2.36, 1.84 | 0.49, 0.51, 0.41 | 1.51, 1.36, 1.46 |
| VHDX | 1.48, 1.58, 1.49 | 0.47, 0.47, 0.45 | 0.82, 0.78, 0.70 |
| VMDK on tmpfs | 3.97, 2.82, 2.94 | 1.75, 1.88, 1.67 | 1.79, 1.16, 1.37 |

So they now cost what a raw file does, and need no scratch room. The copy from tmpfs stays, and the last row shows its 1.3 s. Without it, the map would come from bytes that no proof covers.

## A raw file that is not in the page cache

The rebuilt Debian layout (4.3 GB, with 3.4 GB of data) was dropped from the page cache, and published into a store on tmpfs. This time the order of the builds rotated.
Each cell has seconds, and system CPU-s in brackets. The build that ran first is in bold. One direct `dd` took 0.99, 1.39 and 1.15 s.

| Round | bd3661c | 674b3e4f | With `RWF_DONTCACHE` (3659cacd) |
|---|---|---|---|
| 1 | **2.63 (8.1)** | 1.81 (2.6) | 3.30 (5.9) |
| 2 | 1.65 (2.1) | **2.38 (5.9)** | 2.69 (4.4) |
| 3 | 1.51 (1.6) | 1.52 (1.9) | **2.82 (4.4)** |
| After 12 s of idling | 1.54 (2.4), 1.62 (2.4) | 1.77 (3.1), 1.71 (3.5) | |

One build's system time varies three to five times over, and each was worst when it ran first. That fits the guess that the doubling at 30 GB came from the order and this VM's
[dear new memory](ready-memory.md), but 30 GB was not run again. A smaller gap remains: after idling, today's build was a tenth slower, with 0.9 CPU-s more in the kernel. Its cause was not found.

Dropping pages behind the reading should have spared that memory. It was slower, and was taken out. A likely reason is that skimming then reads new pieces from the device twice.
