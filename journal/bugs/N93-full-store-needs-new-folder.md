# N93: an origin with a full disk did not start after an upgrade

## Who found it

A model tester, working on the operator part.

## How it showed

It exited with "mkdir checked: no space left on device", every time.

## Cause

`probe` made every used store look like a folder with other uses, in which all of the store's folders were made at the start.

## Fix

`probe` is the store's own. A folder that there is no room for does not stop the start, and nothing needs `checked/`.

## Test

`TestAFullStoreNeedsNoNewFolder`.

## Cost

Nothing.
