# N302: a full host cannot keep a disk that shares its blocks with a copy

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

After `cp -a` of `vms` within one XFS, which then filled up, `detach --keep` of a `run` disk exited 75. It worked once there was
room. 352526e keeps the disk.

## Cause

N2's fix wrote the whole log again, and blocks that are shared with a copy need new room for that.

## Fix

That of [N301](N301-full-btrfs-refuses-sound-disk.md): where room is short, a segment or checkpoint that the device holds is only
checked and synced.

## Test

`TestAFullHostOpensAndKeepsWhatItsDeviceHolds` and `test/known/fixed/n302-*.sh`. Both fail without the fix.

## Cost

On a nearly full host, keeping a job's disk reads its log twice from the device, in place of writing it once.
