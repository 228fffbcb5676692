# N661: a restart with another view of `/sys` refuses a live disk (half open)

## Who found it

A model tester, who was given the fixes of disks to break.

## How it showed

A node that could not see `/sys` was killed, came back able to, and refused a live guest's disk as mounted anew. A node that came back
with `/sys` hidden refused a running job's disk, as 352526e does.

## Cause

An unknown mounting counts as another one.

## Fix

The first went with [N662](N662-hidden-sys-crash-refuses-whole-disk.md): such a node makes no receipts.

The second is open. The disk has unsynced writes, and the node cannot know that they are still there. The refusal now gives that reason,
and the disk is served again once the node sees `/sys`. The same goes for a guest's unflushed writes after the node was killed.

## Test

`TestANodeThatComesToSeeItsMountingServesItsGuests` fails without the fix. `test/known/n661-*.sh` shows the rest.

## Cost

None.

## Tried or weighed, and dropped

Taking an unknown mounting for the same one brings back [N421](N421-masked-sys-loses-writes.md), which lost writes unnoticed. A mount's
ID differs in each namespace. Syncing every job's disk when the node stops would lengthen each upgrade, and not help after a kill.

## Why the watermark does not end it

[X102](X102-older-folder-is-served.md)'s watermark shows that a log is long enough. On an unsynced disk that is no proof, since its
mark and checkpoint may have reached the device without the records before them, and opening does not read those. Serving it would
turn a refusal at the restart into failed reads later. A proof would read the whole log at each such start, while its guest waits.
That was weighed and not built, since the disk comes back whole once the node sees `/sys`.

A build that went by the watermark alone was tried later. It passed the script, and refused the disk after a crash of ext4. But it gave old bytes if a run
with another `/dev/shm` came in between: that run's writes raised another watermark, and the crash took every other trace of them. Reading the whole log would
not have noticed either, since it was whole as far as it went. Today's node refuses that disk, so the refusal stays.
