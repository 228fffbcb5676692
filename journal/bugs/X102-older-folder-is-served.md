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
reconnects says nothing of its writes, so no rule can refuse the one disk and serve the other. `test/known/x102-*.sh` shows it.

Two narrower cases are open too, and can be fixed:

- Without `/dev/shm`, only `vms/VM` or `vms/` goes back.
- **Even with `/dev/shm`**, the copy is from before the guest connected. It has no marker of the guest, so the disk counts as unused,
  and the guest reconnects and reads old bytes. `test/known/x102-folder-older-than-its-guest.sh` shows it.

## Built, and not merged

For the first case, each raise of the watermark also wrote 16 checksummed bytes, unsynced, to a file at the top of the data folder.
Its name had the boot ID, so that it could not count after a power loss. A failed write only made it lag, so it could refuse a short
log, but never outweighed a receipt. It was not mapped, since a store into a page of a full file system would crash the node.

For the second, a disk that had gone back got the fence of `attach --socket` before its watermark was lowered.

A script for each case failed without its fix and passed with it. The node's packages, `test/formats`, eight history tests and 140
scripts of fixed bugs passed. But on six overloaded cores, `test/e2e` and the scripts of N1781, N1728 and one of X133 ran out of time.
X133's hung in a second run too, and does not without the change, so the change is the likely cause.
The cause was not found before the release's last CI run, so the change was left out.
