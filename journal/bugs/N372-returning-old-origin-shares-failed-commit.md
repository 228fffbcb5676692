# N372: an origin that came back with the third release finished a failed commit

## Who found it

A model tester, who was given the fixes for lost data to break.

## How it showed

Origin A was upgraded, and B was down. `commit --min-origins 1` was accepted and then killed. When B came back, any host could
attach the image.

## Cause

Only origins that answered were checked for their release. B echoed the name without `unfinished`, which counts as finished.

## Fix

In a farm that an earlier release has run, `commit` does without an origin only if this process has heard it speak the new rules.

## Test

A script that built the third release failed without the fix.

## Cost

In such a farm, `commit --min-origins` exits 75 if the origin that is left has restarted since the other went down. An origin that
is rolled back while it is down still goes unnoticed.

## What was tried or weighed

Ignoring the old origin's echo is not enough: it would copy the image and serve it itself. Saving each member's release would lift
the cost, but changes the catalogue's format.

## Since then

Releases no longer share a farm ([one log](../one-log.md)), so this cannot happen, and its script is gone. `TestAnUpgradeUnderGuests` checks that they refuse each other.
