# N1627: a reader waits for a dead origin, although a live one has the piece

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

With one origin down, a standalone guest's read of an early image hung, even after the publish had ended, and failed after five minutes.

## Cause

`direct.Source` never asked an origin again that had refused once, and waited for the other's link. `export` reads through the same code.

## Fix

While every origin that has not refused is away, the others are asked again four times a second. The repeat has the urgency of bulk, for which an origin asks an early publisher.

## Cost

Four small requests a second for each such piece, for at most the five minutes that the read lasts.

## Test

`TestAnOriginThatLackedAPieceIsAskedAgainWhileAnotherIsAway` and `test/known/fixed/n1627-*.sh`.
