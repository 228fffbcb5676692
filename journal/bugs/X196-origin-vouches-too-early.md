# X196: an origin vouches for pieces that it has not read or synced

## Who found it

A lead from before this round. A model tester of the operator's tools reproduced its first part, and the second was only followed in the code.

## How it showed

- An origin with a rotten reused piece died between a publish's stages, and `--min-origins 1` dropped it. On its return it counted as
  holding the image.
- An upload can find its pieces in a pack that another writer has renamed and not yet synced. The origin synced the folder only after the
  log had the name.

## Cause

An origin records a bootable image before it rereads it, and took the record of a safe one for proof. The sync stayed in `Store.bind` when
the binding moved into the log.

## Fix

An origin notes the images that it has recorded unread, and finds them again in its own log when it starts. Once such an image is safe, it
reads it before it lists it as held. It syncs the packs' folder before it tells a publisher that it is ready.

## Cost

One sync of a folder, usually clean, for each stage of a publish. The note is only in memory, so an origin that restarts after it has heard
that the image is safe, and before its reading ends, leaves any damage to the scrub.

## Tried

The lead's third part was only read. Origins with different parts of a dead early upload do not complete each other, and the manual asks for
a repeat of the publish there.

## Test

`TestAnOriginThatWasDroppedBetweenTheStagesReadsBeforeItCounts` and `TestNoNameIsBoundOnPacksWhoseFolderIsUnsynced`.
