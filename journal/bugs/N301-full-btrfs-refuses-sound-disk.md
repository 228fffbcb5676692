# N301: a full btrfs makes a restarted node refuse a sound disk

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

The node was killed on a full btrfs while a guest had unflushed writes. The guest could not reconnect, and `detach --keep` exited
75, until somebody made room. Nothing was lost. 352526e does the same.

## Cause

`settle` wrote the unflushed records again, in case the kernel failed to. With copy-on-write that needs new room.

## Fix

Records are still written again where there is room. If the host has less than a guest's write would need, or the rewrite gets
ENOSPC, `File.Stored` asks whether the device holds the bytes already. If so, they are only checked and synced. If not, they are
written as before, so a disk whose writes are only in memory is refused until there is room, and loses nothing.

`Stored` compares the bytes with a direct read. Then it drops the file's pages and reads them once more, since a direct read can be
served from memory, as with compressed data on btrfs.

The mark, and the cutting of a torn tail, need a block on such a file system. They draw on the node's reserve
([N303](N303-trim-fails-on-full-xfs-after-restart.md)).

## Test

`TestAFullHostOpensAndKeepsWhatItsDeviceHolds`, `TestRewritingDoesNotTakeAHostsLastRoom` and `test/known/fixed/n301-*.sh` fail without
the fix. `TestAFullHostDoesNotTakeMemoryForTheDevice` holds it to [N1](N1-restart-hides-failed-sync.md) and
[N2](N2-keep-succeeds-after-failed-sync.md).

## Cost

On a nearly full host, the records are read twice from the device in place of one write, and leave memory once. None elsewhere.

## What was tried or weighed

- Dropping the pages without the direct read would destroy the only copy of writes that the device had failed to take.
- Always asking `Stored` first would rest N1's fix on how every file system does direct reads, and slow every restart.
- Asking only after ENOSPC would let the rewrite take the host's last room, which on XFS stays taken while the copy exists.
