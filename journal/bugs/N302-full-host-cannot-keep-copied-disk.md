# N302: a full host cannot keep a disk that shares its blocks with a copy

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

After `cp -a` of `vms` within one XFS, which then filled up, `detach --keep` of a `run` disk exited 75. It worked once there was
room. 352526e keeps the disk.

## Cause

N2's fix writes the whole log again, and blocks that are shared with a copy need new room for that.

## State

Open, with no fix tried. N2's fix stays, since that bug confirmed writes that were lost. `test/known/n302-*.sh` shows it. See
[N301](N301-full-btrfs-refuses-sound-disk.md) for a fix to try.
