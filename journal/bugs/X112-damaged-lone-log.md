# X112: one flipped bit loses a lone origin's tags

## Who found it

The manual admitted it, and a model tester wrote its script.

## How it showed

A damaged `log.json` or `state.json` left only a backup, or the loss of every tag.

## Cause

There was one copy.

## Fix

A lone origin saves its log a second time in `log-copy` before it answers, and starts from that if the first is damaged. It deletes the copy before it gains a member. Two copies in one file would have cost no more syncs, but a bad sector or a cut file would take both.

Using the copy when both files are gone was tried and undone, since deleting both is the manual's way to give a log up.

## Cost

Each save of a lone origin takes twice the writes and syncs, and the log twice the room.

## Test

`TestALoneOriginRepairsItsLogFromTheSecondCopy` and `fixed/x112-damaged-log-loses-every-tag.sh`.
