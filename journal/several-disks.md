# Several disks for one VM

At bd3661c a VM had one disk. A trial of the product as a new farm would use it showed what that cost a job with a data or scratch disk:

- A blank disk needed a published image of zeros, which `gc --keep-last` would then remove.
- A second disk needed a second `run` around the first, or a second VM name. Keeping was per disk, so a failed job lost its data disk.
- Two disks in libvirt's form both had the target `vda`.

So `run` and `attach` take `--disk NAME=IMAGE` and `--disk NAME=blank:SIZE`. The hard part is that a VM's disks must be made, kept,
resumed and deleted together, whatever step a crash interrupts.

## Options

Only the last was built. The figures for the first come from separate VMs, which is what it would have been underneath.

| Option | New mechanism | Verdict |
|---|---|---|
| A VM record for each disk, and a group that names them | Each step of [a disk's life](disk-life.md) becomes a transaction over several folders, with an intent record and its recovery | Rejected. Every rule gains a half-done state |
| One folder and record, with an overlay for each disk | The folder's rename already makes and deletes all at once. But opening, closing, syncing before a keep, `written` and the space taken each become a loop that can fail halfway | Sound, and my first plan. It also lets a guest with 16 disks take 16 shares of the host's room, descriptors and `--overlay-limit` |
| One folder, record and overlay, with a slot of its address space for each disk | An offset added to each request, and a base that picks an image by the offset's high bits | Chosen |

The overlay was already a log with a sparse map of 2^62 bytes, and a disk has at most 2^46. So disk N lies at N × 2^46. Neither package `life`
nor `clients` nor `overlay` changed by a line, and there is no new step for a crash to interrupt. A VM with one disk has the same files as before,
and its base is the image itself. A record with more disks has version 3. I gave one to bd3661c's node, which refused it, and this
node then served both it and a written disk that bd3661c had made.

Each disk has its own two sockets. NBD could have told exports apart by name on one socket, but vhost-user cannot.

## What it costs

The figures are from four cores that others shared, on a machine with a load of about 36, with the store on ext4.

An `attach`, as a command, in ms. Each row has 40 runs, taken in turn with the others, and the whole was done twice:

| | Median | 90th percentile | Worst |
|---|---|---|---|
| bd3661c, one disk | 21.7, 22.2 | 25.6, 26.2 | 55, 109 |
| One disk | 22.8, 21.5 | 26.2, 25.9 | 31, 34 |
| Four disks: three images and a blank | 25.3, 22.6 | 30.0, 27.5 | 35, 30 |
| bd3661c, four attaches in a row | 92.8, 85.0 | 102.7, 102.3 | 123, 112 |

Further disks add no sync, and their names are resolved side by side.

The price is that a flush of one disk flushes all. fio wrote 4 KiB at random with a flush after each, for 3 s, three times:

| Beside it | Writes a second |
|---|---|
| Nothing | 1,933, 2,214, 1,925 |
| 100 MiB/s, never flushed, to another VM's disk | 2,137, 1,884, 1,667 |
| The same to another disk of this VM | 1,183, 1,274, 1,524 |

That is about 30% fewer, as if the disks were partitions of one. A job's disk that is [never synced](unsynced-disks.md) waits for no device, so it should not pay this.
If that comes to matter, the second option can replace this one under a new record version.

Damage to the overlay also refuses all of a VM's disks, and `overlay_bytes` cannot be given for one.

## Smaller choices

- **One set of clients.** The first process to write to any disk is the writer of all. A hypervisor is one process, so this fits it. It
  rules out a helper process for each disk, such as a storage daemon each. A process that a restart has cut off stops counting once it has
  reconnected to any disk and closed all its connections, even if it had yet to reconnect to another.
- **Each image has its own boot**, so a data image gets prefetch and a profile. The counts of reads and the trouble are shared, so a job's verdict needed no change.
- **`--resume` needs no `--disk`**, as it needs no `--size`. A list that differs is a conflict, also in its order, since that decides which is `vdb`.
- **A placeholder for a disk that the VM lacks exits 2**, before `--fresh` has deleted anything. Passed on as text, it would fail in QEMU with a message about a missing file.
- **`--disk` has no variable**, and counts only in a command's own table of the config file. An inner `run` would inherit the variable, and `commit --disk` means something else.
