# X102: a guest reads bytes from before its flushed write

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A disk's folder was replaced by an older copy while the node was down. Its live guest reconnected and read old bytes. A crash of any
file system but ext4, XFS and F2FS could do the same to acknowledged writes.

## Cause

Every sign of how far the log had got lay in that folder, and went back with it.

## Fix

Each overlay has a watermark in `/dev/shm`, which is raised before a write or flush is acknowledged. A shorter log is refused while
a guest or job from before lives, and otherwise gets the trouble `failed_writes`. No guest outlives the host's memory.

A node that comes back with another `/dev/shm` has no watermark, and then sees only what 0.5.0 saw. The manual asks for the host's.

## Test

`TestTheWatermarkTellsAnOverlayThatWentBackFromAWholeOne` and `test/known/fixed/x102-*.sh`.

## Cost

One page of shared memory for each VM, a file and a mapping at each attach, and one atomic store for each batch of writes.

## Tried or weighed, and dropped

A second receipt outside the folder was [dropped before](N806-clean-remount-refuses-whole-disk.md) for its system call on every
write. A mapped page needs none.

## Still open

If the node has lost `/dev/shm` and its data folder goes back, it starts from the very files that it would have if it had not run since the copy. A guest that
reconnects says nothing of its writes, so no rule can refuse the one disk and serve the other. `test/known/x102-*.sh` shows it. If only the disk's own folder goes back,
a copy of the watermark elsewhere in the data folder could tell. That was not built.
