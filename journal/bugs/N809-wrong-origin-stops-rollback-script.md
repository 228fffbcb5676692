# N809: an origin with a wrong key or store stopped the rollback script

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

`tags` exited 1 and not 75, so the runbook's script never reached its `tag`.

## Cause

The refusing origin's verdict was passed on, though the other had answered.

## Fix

A list that some origin has given and another has not exits 75, whatever the reason.

## Test

`test/known/fixed/n809-*.sh`.

## Cost

Nothing.
