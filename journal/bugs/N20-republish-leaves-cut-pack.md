# N20: publishing again left a cut pack unrepaired

## Who found it

A model tester, working on the origins part.

## How it showed

It exited 0 and sent nothing, however often it ran. A new release that shared the pieces did the same.

## Cause

The search by content needs the rows at the pack's end. Without them the pieces were offered by name, and the origin answered from
memory.

## Fix

An offer is answered by an inspection: see [X3](X3-publish-trusts-rotten-piece.md).

## Test

`TestPublishingRepairsACutPack` and `TestAPackWithoutItsTableHoldsNothing`.

## Cost

See [X3](X3-publish-trusts-rotten-piece.md).
