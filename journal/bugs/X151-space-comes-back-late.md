# X151: space comes back late (partly open)

## Who found it

It was already known.

## How it showed

- The pieces of a removed image whose record is damaged on every origin stayed for up to a day.
- `gc` reported a pack's room as freed, while a suspended `publish --store` had the pack open.
- A node that is killed and then wiped leaves an empty file in shared memory.

## Cause

The kernel frees a deleted file only when its last descriptor closes, and a suspended process closes none.

## Fix

The first part went with [N1654](N1654-removed-early-image-stays.md), since the log still has the digest.

`gc` opens each pack that it deletes, syncs the folder, and then truncates those that have no link left. So a copy by `cp -al` stays whole, and
a crash brings back no empty pack. A reader that meets the end of such a pack looks again, as it does for a pack that is gone. `Store.Lacks` did not look
again in either case, and now does.

## What stays open

- The origin cannot truncate a pack that another user's `publish --store` has made. Letting the group write to packs would also let it change
  a linked copy of the store.
- Only ext4, XFS, Btrfs, F2FS, ZFS and tmpfs are trusted to count links. FUSE may not, NFS renames an open file, and overlayfs would copy it.
- The empty file is [a seal](../unsure-clients.md), and no later node can tell a wiped folder's from that of a folder which is only unmounted. Nothing was built for it.

## Test

`test/system/gc/suspended-publish-holds-no-room.sh`, `TestGCLeavesAPackWithAnotherNameWhole` and
`TestAPieceThatGCMovesWhileItIsCheckedIsNotLacking` each failed without its part of the fix. They ran on tmpfs and ext4 only.
`TestThePlanRetiresFreedImagesThatHaveNoSoundRecord` has the first part. Both `test/known/x151-*.sh` are expected to fail.

## Cost

`gc` syncs the folder once more for each batch of up to 64 packs. A `cp` or `tar` of a store during `gc` may get a pack cut short, where it
could only miss one.

## Tried and dropped

Opening a pack for each read was dropped by argument, since a publisher can be suspended during one.
