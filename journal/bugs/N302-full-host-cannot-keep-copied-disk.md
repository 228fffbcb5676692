# N302: a full host could not keep a disk that shared its blocks with a copy

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

After `cp -a` of `vms` within one XFS, which then filled up, `detach --keep` of a `run` disk exited 75. It worked once there was room.
352526e keeps the disk.

## Cause

N2's fix wrote the whole log again, and blocks that are shared with a copy need new room for that.

## Fix

Records are still written again where there is room. If the host has less than a guest's write would need, or the rewrite gets ENOSPC,
`File.Stored` compares the bytes with a direct read. If they match, they are only checked and synced. If not, they are written as
before, so a disk whose writes are only in memory is refused until there is room.

That is done only on XFS. btrfs has [N301](N301-full-btrfs-refuses-sound-disk.md).

## Test

`TestAFullHostOpensAndKeepsWhatItsDeviceHolds`, `TestRewritingDoesNotTakeAHostsLastRoom` and `test/known/fixed/n302-*.sh` fail without
the fix. `TestAFullHostDoesNotTakeMemoryForTheDevice` holds it to [N1](N1-restart-hides-failed-sync.md) and
[N2](N2-keep-succeeds-after-failed-sync.md).

## Cost

On a nearly full XFS, keeping a job's disk reads its log from the device, in place of writing it.

## Tried or weighed, and dropped

- Always asking `Stored` first would rest N1's fix on direct reads, and slow every restart.
- Asking only after ENOSPC would let the rewrite take the host's last room, which stays taken while the copy exists.
