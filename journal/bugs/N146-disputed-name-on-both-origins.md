# N146: both images of a disputed name were shown as on both origins

## Who found it

A model tester, working on the watch part.

## How it showed

Each was on one. No problem was shown, only a copy that never ended.

## Cause

Holders and VMs were matched by name.

## Fix

They are matched by digest too. A disputed name is an origin's problem, and no copy in progress.

## Test

`TestEachMeaningOfADisputedNameIsShownApart`, `TestARefusedDiskARetryAndADisputeInABrowser`.

## Cost

None.
