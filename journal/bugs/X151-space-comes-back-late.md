# X151: space comes back late (partly open)

## Who found it

Known before this round.

## How it showed

It has three parts, and none has a script:

- The pieces of a removed image whose record is damaged on every origin stayed for up to a day.
- A suspended `publish --store` keeps deleted packs open.
- A node that is killed and then wiped leaves an empty file in shared memory.

## Fix

The first went with [N1654](N1654-removed-early-image-stays.md), since the log still has the digest.

## Why the rest stays open

Both were weighed, and nothing was built. The kernel frees a file only when its last descriptor closes, and a suspended process closes none.
Opening a pack for each read would only narrow that. The empty file is [a seal](../unsure-clients.md), and no later node can tell a wiped
folder's from that of a folder which is only unmounted.

## Test

`TestThePlanRetiresFreedImagesThatHaveNoSoundRecord`.
