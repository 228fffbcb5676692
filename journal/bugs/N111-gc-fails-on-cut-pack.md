# N111: `gc` kept failing after a cut pack was repaired

## Who found it

A model tester, working on the origins part.

## How it showed

`verify` found no damage, and every `gc` exited 1.

## Cause

The rewrite read the pack's table again, to copy pieces that nothing needed.

## Fix

It goes by the table in memory, and leaves out an unreadable piece that no image needs.

## Test

`TestCollectGoesOnAfterACutPackIsRepaired`.

## Cost

Nothing.

## Tried or weighed, and dropped

Dropping a cut pack from the table would fail guests' reads of all that is left in it.
