# N371: the upgrade finished a commit that had failed

## Who found it

A model tester, who was given the fixes for lost data to break.

## How it showed

A commit was killed under the third release, between its name and its record. Nobody could attach it. After the origins' upgrade,
another host read the guest's writes.

## Cause

The new `finishPublishes` recorded every whole image that had a name. It relied on the mark `unfinished` to hide commits, and the
third release sets none.

## Fix

It leaves alone a commit without that mark. If such a commit succeeded, another origin holds it, and the copier brings it. This
also covers the third release's `commit` against an upgraded origin.

[N440](N440-verify-shares-failed-commit.md) moved the rule to the catalogue, where `verify` obeys it too.

## Test

`test/known/fixed/n371-*.sh`, which builds 352526e. It fails without the fix. [N2230](N2230-old-commit-is-cut-off-by-a-race.md) says how it cuts the commit off.

## Cost

Nothing.
