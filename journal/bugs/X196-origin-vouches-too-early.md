# X196: an origin vouches for pieces that it has not read or synced

## Who found it

An earlier lead. A model tester of the operator's tools reproduced its first part, and the second was only followed in the code.

## How it showed

- An origin with a rotten reused piece died between a publish's stages, and `--min-origins 1` dropped it. On its return it counted as
  holding the image.
- An upload can find its pieces in a pack that another writer has renamed and not yet synced. The origin synced the folder only after the
  log had the name.

## Cause

An origin records a bootable image before it rereads it, and took the record of a safe one for proof. The sync stayed in `Store.bind` when
the binding moved into the log.

## Fix

An origin notes the images that it has recorded unread, and keeps the notes in `unread.json`. Once such an image is safe, it
reads it before it lists it as held. It syncs the packs' folder before it tells a publisher that it is ready.

The lead had a third part: origins with different parts of a dead early upload did not complete each other. An origin that finds such an
image incomplete now asks the others, at its first, second, fourth and eighth look, and so on.

## Cost

One sync of a folder, usually clean, for each stage of a publish. In a farm of several origins, one more small file is written beside a bootable
image's record, at the same time.

## Tried

At first the notes were only rebuilt from the log at a start. That missed an origin which restarted after it had heard that the image was
safe, and before its reading had ended.

## Test

`TestAnOriginThatWasDroppedBetweenTheStagesReadsBeforeItCounts` and `TestNoNameIsBoundOnPacksWhoseFolderIsUnsynced`.
`TestARestartDoesNotMakeAnUnreadImageCount` and `TestOriginsWithDifferentPartsOfADeadUploadCompleteEachOther` failed without their fixes.
