# N257: a full store with one rotten piece could be neither freed nor repaired

## Who found it

A model tester, working on the operator part.

## How it showed

`gc` refused until the release was repaired, and the repair was refused for lack of room.

## Cause

The first fix of [N33](N33-gc-removes-names-despite-damage.md) stopped every collection while a live image lacked a piece.

## Fix

That stops only the removal of names. With its index whole, what an image needs is known, so images that are already removed are
freed. Meanwhile a pack stays as it is if it has a needed copy that is damaged, bytes that no row covers, or a row of no image that
does not match its bytes: the missing piece may be there.

## Test

`TestADamagedPieceKeepsOnlyItsOwnPack`.

## Cost

Such a collection reads the pieces that no image claims.

## Tried or weighed, and dropped

Letting repairs use the whole reserve fails for damage that is larger, and leaves `gc` with nothing.
