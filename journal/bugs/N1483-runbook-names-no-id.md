# N1483: the runbook said that `gc` prints an ID which it may not (the runbook was wrong)

## Who found it

A model tester, who was given the fix of [N1441](N1441-forget-on-paused-origin-frees-image.md) to break.

## How it showed

After an origin was retired, `gc` printed no ID while no image was removed. So the last step looked done, and a later `gc --keep-last` freed nothing.

## Cause

`gc` names the unknown hosts only beside an image that it spares for them. That is right, and the later `gc` did name them.

## Fix

The runbook and the origins' page say that the origin logs the ID, and when `gc` prints it. The product is unchanged, so there is no test.
