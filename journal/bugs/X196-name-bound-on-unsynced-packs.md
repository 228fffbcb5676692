# X196: a name can be bound on packs whose folder is unsynced

## Who found it

A lead from before this round, which a model followed in the code. Nobody has shown it on the real system.

## How it showed

An upload can find its pieces in a pack that another writer has renamed and not yet synced. The origin synced the folder only with the
record, after the log had the name.

## Cause

The sync stayed in `Store.bind` when the binding moved into the log.

## Fix

The origin syncs the folder before it tells a publisher that it is ready.

## Cost

One sync of a folder, usually clean, for each stage of a publish.

## Tried

The lead's other two parts were only read, and not run:

- An origin that `--min-origins 1` dropped records a bootable image before it has reread it, so that hosts can attach. It reads it straight
  afterwards, but not again if it restarts in between. The scrub then finds any damage.
- Origins with different parts of a dead early upload do not complete each other. The manual asks for a repeat of the publish there.

## Test

`TestNoNameIsBoundOnPacksWhoseFolderIsUnsynced`.
