# X173: the origins' pause counts as a host's silence

## Who found it

It was already known. A model tester wrote its script.

## How it showed

An ephemeral host rebooted while the origin was paused. It was forgotten as soon as the origin ran again.

## Cause

The farm's clock added all the time since the last entry, by whichever member proposed the next.

## Fix

The catalogue's clock advances by beats, twice a second, and a gap counts for at most 1.5 s. It stands still on a witness, and on an origin
with no majority, which may be the one that is cut off. A lone origin cannot tell that it is cut off, and there [the
grace](X101-cut-off-ephemeral-host.md) keeps the images.

## Cost

Graces and silences do not pass while half of a pair is down.

## Test

`TestUptimeLeavesOutPausesAndCuts` and `test/known/fixed/x173-*.sh`.
