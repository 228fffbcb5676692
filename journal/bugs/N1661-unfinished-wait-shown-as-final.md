# N1661: an unfinished whole wait shows as final

## Who found it

A model tester that watched the live page in a browser during faults.

## How it showed

While a node was paused under two booting guests, the wait showed as 17.1 s. It became 29.8, and after a later job 46.2.

## Cause

Only boots on hosts that were up made it a lower bound. Nothing said that the first wave stays open for two minutes.

## Fix

Any boot that was not seen to finish gives the wait its `≥`. While the wave is open, the page and `farm` say that it is the wait so far.

## Cost

None.

## Test

`TestWhatIsUnfinishedLooksSoInABrowser`.
