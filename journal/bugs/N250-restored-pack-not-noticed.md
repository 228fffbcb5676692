# N250: a pack that was put back from a backup was not noticed

## Who found it

A model tester, working on the operator part.

## How it showed

The origin went on by the damaged table that it had read at its start. Guests' reads failed, and `gc` rewrote the pack without those
pieces.

## Cause

A pack was known by its name alone.

## Fix

Once a second, the store compares each pack's time of change, and reads a table that differs. `gc` also refuses while a live image
lacks a piece ([N33](N33-gc-removes-names-despite-damage.md)).

## Test

`TestAPackThatIsPutBackIsReadAgain`.

## Cost

A `stat` of each pack every second.
