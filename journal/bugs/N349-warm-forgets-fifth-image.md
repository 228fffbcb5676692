# N349: `warm --farm --wait` passed although nobody had fetched a share

## Who found it

A model tester, who was given the fixes of `publish` and `warm` to break.

## How it showed

While the command waited for a slow host, the others attached four other images. The slow host was drained, and the command exited
0. Nobody had fetched its share.

## Cause

The placer keeps four images. Of one that it had let go it said "neither pending nor failed", which N83's fix took for placed.

## Fix

Such an image counts as failed, once the host's share has changed. The command then fails, and a repeat warms the farm.

## Test

`TestAShareOfAnImageThatWasLetGoIsNotSaidToBePlaced`. It fails without the fix.

## Cost

Nothing.

## What was tried or weighed

Placing the image again would push out one that guests are using, for an order that nobody may be waiting for any more.
