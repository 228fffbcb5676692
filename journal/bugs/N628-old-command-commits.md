# N628: an upgraded origin takes the third release's commit

## Who found it

A model that tested the origins' fixes, at 9d9d585.

## How it showed

The changelog says that `commit` and `images --check` are refused while the origins are being upgraded. At that step every host still
has the old command, and both exited 0. The old `commit` can share a guest's writes and still fail, which is N62.

## Cause

Only this release's commands ask for the new routes, and only those routes checked anything.

## Fix

The route that binds a release refuses a new name for a commit, with exit code 75 and the advice to upgrade the host. The old `images
--check` only lists, which an origin cannot tell from `images`, so the changelog now says not to rely on it.

## Test

A script that built the third release checked it.

## Cost

A host cannot `commit` between the first origin's upgrade and its own. Its disks can be kept until then.

## Since then

Releases no longer share a farm ([one log](../one-log.md)), so this cannot happen, and its script is gone. `TestAnUpgradeUnderGuests` checks that they refuse each other.
