# The overlay: a log, a checkpoint and zeros ahead

A guest's writes must not wait for the network, must survive the node's death, and after a power loss must
leave each sector old or new. A real boot writes 44 MB in 1,450 writes and flushes 600 times, one after
another, so the time of one flush goes straight into the boot time.

All figures are from a 32-core virtual machine with a virtio disk, under other load (load average 12 to 67).
Rivals ran alternately. Trust the ratios more than the values.

## The shape

These were argued, not built:

- **A sparse file with a bitmap** needs two syncs a flush (data, then map), reads the base for unaligned
  writes, and has nowhere to put checksums.
- **A log alone** must be scanned on opening, 786,000 records for 3 GiB of 4 KiB writes, and compaction
  must carry zeroing records forward for ever. A checkpoint of the map solves both, and lists the files,
  so that a missing one is noticed.
- **Checksums in memory or in the header** cost 1 MB a GB, or a second read. Putting each after its 4 KiB
  chunk costs one read and a copy: 2.0 µs for a written block on tmpfs. A read of an unwritten block takes
  128 ns, including the copy from a base in memory, and allocates nothing.

Naming each segment for its starting position made segment headers and end markers unnecessary: the log
continues wherever a file has the name of the position reached.

A flipped byte in the last flushed record looks exactly like a torn write. Later headers prove that earlier
records were synced, but nothing follows the last flush. So each flush then writes its position to a
separate file, unsynced: it costs one small write, and is never wrong, only late.

## Making a flush cheap

600 rounds of one write and one `fdatasync`, in a script; milliseconds for all, median of three:

| File system, write size | Append | `fallocate` first | 256 KiB of zeros ahead | 1 MiB of zeros ahead |
|---|---|---|---|---|
| ext4 without a journal, 4 KB | 290 | 306 | 127 | 136 |
| the same, 73 KB | 348 | 315 | 299 | 249 |
| the same, 73 KB, beside a bulk writer | 276 | 291 | 202 | 183 |
| ext4 with a journal (loop device), 4 KB | 1,035 | 950 | 266 | 295 |
| the same, 73 KB | 936 | 857 | 562 | 428 |
| the same, 4 KB, beside a bulk writer | 648 | 839 | 329 | 349 |

`fallocate` gains nothing: turning an unwritten extent into a written one is a metadata change too. The bulk
writer was expected to slow appends a lot, and did not show above the noise.

Zeros double the bytes written, so they go only ahead of a guest whose last sync was under 512 KiB and took
over 30 µs. That leaves out bulk writers and tmpfs, and creation writes none: creating and opening take 2.0 ms
on ext4 and 0.16 ms on tmpfs. `BenchmarkBoot`, in milliseconds:

| | Append | Zeros ahead |
|---|---|---|
| ext4 without a journal | 553, 632, 516 | 329, 251, 299 |
| ext4 with a journal (loop device) | 1,767, 1,380, 1,396 | 915, 826, 815 |
| tmpfs | 49, 57, 61, 48, 42 | 107, 67, 39, 48, 46 |

Plain appending is "Add the overlay: a checksummed log with checkpoints and compaction" (e9e17c6). The winner is
"Write zeros ahead of the log for guests that flush often" (2f5690c).

## Beside qcow2

fio 3.33's nbd engine, random writes over 64 MiB for 2 s, on ext4 without a journal. The rival is qemu-nbd 7.2
with its default options and a new qcow2 overlay. Ours is the NBD server and the overlay over a base of zeros.
The small range suits qcow2, which soon overwrites in place, while the log must compact. Writes a second,
median of three:

| Size, depth | qcow2 | Log | qcow2, `--fsync=1` | Log, `--fsync=1` |
|---|---|---|---|---|
| 4 KiB, 1 | 4,352 | 12,936 | 884 | 2,346 |
| 4 KiB, 16 | 18,787 | 45,794 | 1,350 | 12,400 |
| 128 KiB, 1 | 2,456 | 4,069 | 366 | 998 |
| 128 KiB, 16 | 4,735 | 7,774 | 2,258 | 3,623 |

At 4 KiB and depth 16, `pwrite` is 18% of the CPU time and the append lock 9%. The socket and waking goroutines take most of the rest.
Checkpoints sync the log, so a guest that never flushes still writes at the device's speed, not the page cache's.

## Reopening

After a clean close with 3 GiB written, opening takes 117 ms for scattered 4 KiB writes and 10 ms for 128 KiB.
The hard case is a kill while a guest writes flat out, with the checkpoint behind. Writes first waited for it
at 512 MiB of replay, which left too little of a 2 s restart; they now wait at 256 MiB. Milliseconds from start
to listening, one run each:

| Killed after | 512 MiB: at once | again, cold cache | 256 MiB: at once | again, cold cache |
|---|---|---|---|---|
| 2 GiB of 4 KiB writes | 1,165 | 1,067 | 225 | 389 |
| 3 GiB of 128 KiB writes | 391 | 318 | 77 | 89 |

## Do the tests see bugs?

The crash tests passed on their first run, which proved little, so 13 bugs were planted, each dropping one sync
or check. Nine were caught. The other four needed two faults or a coincidence, and each got a test:

- a header paired with the body of a failed write that it overwrote;
- a stale segment that returns, when new records end exactly where it starts;
- a checkpoint that names an empty segment whose name was never synced;
- a kill between a checkpoint's rename and the folder's sync, then a power loss during the restart.
