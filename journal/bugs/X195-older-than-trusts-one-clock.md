# X195: `gc --older-than` removes a fresh image

## Who found it

An earlier lead, which a model tester of the operator's tools reproduced.

## How it showed

An origin whose clock was 30 days behind took a publish. With the clock set right, `gc --older-than 2w` removed that image.

## Cause

One origin's date was subtracted from another's.

## Fix

Both dates now have witnesses. The present is the earliest of the origins' dates and the command's. An image's date is disputed if the
publisher's clock or an earlier image's date is over a minute later. It then counts from that later date, but no longer than by the farm's
own clock, so a date in the future keeps nothing for ever.

## Cost

A field in the log, only for disputed images. If all of those clocks are wrong alike, nothing shows it.

## Tried

Going only by the farm's clock needs no dates. But that stops with the origins, so `--older-than 2w` would mean six weeks on a farm that is
off at night.

## Test

`TestNoSingleWrongClockMakesAnImageOld`. The script that showed it, which patches the clock of one process, passes too.
