# N442: a contributor's publish that broke off was never finished

## Who found it

A model tester, working on the operator's tools.

## How it showed

A publish with a contributor's key was killed after its name was bound. The origins never offered the image, and `images --check`
failed for good.

## Cause

A regression from [N371](N371-upgrade-shares-old-failed-commit.md). A contributor's file counts as a commit and is not marked
`unfinished`, so it looked like a failed commit of the third release.

## Fix

Its name is `shareable` from the start ([N440](N440-verify-shares-failed-commit.md)), since it holds no guest's private writes.

## Test

`TestOriginsFinishAContributorsPublishThatBrokeOff`, which fails without the fix.

## Cost

None.
