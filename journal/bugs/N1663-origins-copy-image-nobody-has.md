# N1663: origins show as copying an image that none has

## Who found it

A model tester that watched the live page in a browser during faults.

## How it showed

After an early publisher was killed, both origins were "copying", and the image was on "none that answers".

## Cause

An unfinished upload counted as any other image that an origin lacks.

## Fix

The origin "awaits the rest" of such an upload, and the image's row says that its publish must end or be repeated. The metrics still count it as
lacking, so that an abandoned upload raises an alert.

## Cost

None.

## Test

`TestWhatIsUnfinishedLooksSoInABrowser`.
