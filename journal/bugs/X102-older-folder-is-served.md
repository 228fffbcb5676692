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

The watermark lists the clients too, since a copy from before the guest connected has no marker of it.

A node that has lost `/dev/shm` goes by the overlay's stamp, an empty file that is named for its own time of birth. No copy keeps that
time. The name changes at each start and stop, so a restore in place must make the file anew too. Such a copy is refused while a marked
guest or job lives. After that it serves only processes that start later, since it may lack a guest's marker.
That fence at first let in a process whose start `/proc` hides, as `hidepid` does, and such a guest read old bytes. It is now refused too.

## Test

`TestTheWatermarkTellsAnOverlayThatWentBackFromAWholeOne` and `test/known/fixed/x102-*.sh`, which fail without the fix.

## Cost

For each VM, a page of shared memory, which now stays after a clean stop, and an empty file. An attach makes both, and syncs neither.
Each connection writes to the page as it comes and goes, and each batch of writes makes one atomic store.

A node that has lost `/dev/shm` keeps even a whole copy from live guests, since nothing tells it from an older one.
Under `hidepid` it also keeps that copy from other users' new guests, until it can see them or the host restarts.

## Tried or weighed, and dropped

| Design | Why not |
|---|---|
| A second receipt outside the folder | It takes [a system call on every write](N806-clean-remount-refuses-whole-disk.md) |
| A copy of the watermark at the top of the data folder (built) | The same, and it goes back with the whole folder |
| A fence for every disk that has gone back, and no list of clients (built) | X133's script hung, probably because the fence kept a file's new server out for ever |
| Ordering a hidden process by the inode of its pidfd | It needs Linux 6.9, and a second kind of fence in two formats |
| The stamp's inode number or handle | Some file systems change them at each mounting, which would refuse sound disks |
| The stamp's time of change | So does the `chown -R` or new label with which a container may start |

## Still open

Without `/dev/shm`, a snapshot of the file system or device brings back the very files, with their times of birth, that the node would
have if it had not run since. A guest that reconnects says nothing of its writes, so no rule can refuse the one disk and serve the other.
`test/known/x102-*.sh` shows it. The stamp is as blind to a copy that was taken under 0.5.0, to any on a file system with no times of birth,
and to one that is taken under a node which is then killed, and is written back in place before the next start.
