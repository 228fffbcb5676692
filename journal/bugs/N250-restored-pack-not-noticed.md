# N250: a pack that was put back from a backup was not noticed

## Who found it

A model tester, working on the operator part.

## How it showed

The origin went on by the damaged table that it had read at its start. Guests' reads failed, and `gc` rewrote the pack without those
pieces.

## Cause

A pack was known by its name alone.

## Fix

Once a second, the store compares each pack's time of change, and reads a table that differs. While a live image lacks a piece, `gc`
also spares a pack that its rows do not cover ([N257](N257-full-and-damaged-store-is-stuck.md)).

## Test

`TestAPackThatIsPutBackIsReadAgain`.

## Cost

A `stat` of each pack every second.
