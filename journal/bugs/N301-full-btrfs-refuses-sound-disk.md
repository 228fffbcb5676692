# N301: a full btrfs makes a restarted node refuse a sound disk

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

The node was killed on a full btrfs while a guest had unflushed writes. The guest could not reconnect, and `detach --keep` exited
75, until somebody made room. Nothing was lost. 352526e does the same.

## Cause

`settle` writes the unflushed records again, in case the kernel failed to. With copy-on-write that needs new room.

## State

Open, with no fix tried. `test/known/n301-*.sh` shows it. Rewriting only what a direct read shows to differ would fix this and
[N302](N302-full-host-cannot-keep-copied-disk.md).
