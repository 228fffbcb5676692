# A full or failing host

## Who gets ENOSPC

At efbb8a3 an overlay had no bound unless it was given `--overlay-limit`. One guest filled a 200 MiB file system, its neighbour's
4 MiB write failed, and the node could not write the record that would have kept or expired the disk.

| Option | Verdict |
|---|---|
| A default limit, such as a tenth of the disk | Refuses a lone guest on an empty host, and eleven guests still fill it |
| An equal part for each disk | Most guests write 50 MB and a few write 50 GB, and a part shrinks under a guest when others attach |
| A fixed band of free space that only disks below the average may use | Needs every disk's size, also of those that are not open, and the second largest then takes the whole band |
| An overlay grows only while it is at most 8 times what is free | Chosen |

The rule is the dynamic threshold by which switches share packet buffers. It needs only the overlay's own size and `statfs`, so
kept disks and other programs' files count by themselves. The largest writer is always refused first, and what it leaves grows with
it: a guest that takes 89 GB of 100 leaves 11, and a second such guest leaves 1.2. That is also the room in which it can be compacted.
The price is that a lone guest cannot use the last ninth. In the case above the guest now stops at 172 MiB, with 28 MiB free.

`statfs` is asked at most every 50 ms while the answer is yes, and each write is counted against the last answer. An allowance for
each disk would have needed no lock, but 200 idle disks could then overdraw the reserve together.

Compaction may take half of the free space, which it [sets aside](bugs/N1611-guest-takes-compactions-room.md), and [a trim that frees space](bugs/N232-full-host-refuses-freeing-trim.md) the reserve, since both are how space comes back. A host with
under 4 MiB left for guests reports that it is full, although the reserve is still free.

When another program takes even that, the node's own reserve of 1 MiB makes room for an overlay's
[small files](bugs/N303-trim-fails-on-full-xfs-after-restart.md). With copy-on-write, writing the same bytes again takes room too, so
a full host [reads them from the device instead](bugs/N301-full-btrfs-refuses-sound-disk.md).

## An unreadable sector

Compaction skipped data with a wrong checksum, but gave up at the first EIO, without a word. The emptiest segment is moved first, so
one bad sector in it stopped every pass. Once a pass was overdue, each write ran one: 11 ms in place of 14 µs. With a limit, the
write failed with the pass's error.

Now any range that cannot be read stays where it is, and holds up one segment of 16 MiB. It is not marked as lost, since the
sector may be readable again later. Every other failure of maintenance is logged when it starts, and is tried once a second, not once
a write.
