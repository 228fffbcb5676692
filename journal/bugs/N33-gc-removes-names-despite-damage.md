# N33: `gc --keep-last` removed sound releases and kept a damaged one

## Who found it

A model tester, working on the origins part.

## How it showed

The newest release had an unreadable index page. `gc` said that nothing was deleted, but had removed every other name for good.

## Cause

The names went first, and only the collection afterwards looked for damage.

## Fix

Every origin tries the collection before a name goes. That trial fails while a live image lacks a piece or has one that is known to
be damaged, and while a record, an index page or a pack cannot be read. If it fails after the names have gone, the message lists
them.

Every deletion under `internal/image` and `internal/origin` was checked against that rule, which gave
[N34](N34-gc-drops-readable-piece.md), [N35](N35-unreadable-record-not-spared.md) and [N37](N37-store-deletes-users-files.md).
Profiles are deleted only inside a folder that is named for a digest.

## Test

`TestNoNameGoesWhileTheNewestImageIsDamaged`.

## Cost

`--keep-last` walks the indexes twice. One damaged live image stops it until that is repaired or removed. A plain `gc` goes on: see
[N257](N257-full-and-damaged-store-is-stuck.md).

## Tried or weighed, and dropped

Reading the kept images through before each `--keep-last` would also catch rot that no scrub has met, at the cost of `images
--check` for every build.
