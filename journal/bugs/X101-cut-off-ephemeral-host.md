# X101: an ephemeral host that is cut off loses its image

## Who found it

It was already known. A model tester wrote its script.

## How it showed

The host was cut off for longer than its silence. `gc` freed a removed image under its live disk.

## Cause

A lapse dropped the host's claims as if it had left.

## Fix

A lapse with no last word counts as a restart, so the images get the trash's grace. The host takes them back when it speaks.

## Cost

A farm whose ephemeral hosts die unannounced keeps removed images for 7 days.

## Test

`TestAnEphemeralHostThatLapsesGetsTheGrace` and `test/known/fixed/x101-*.sh`.
