# N1617: the last of a pair waits for itself

## Who found it

A model tester, working on the log.

## How it showed

After `forget --force` and a quick restart with no peers, `publish` and `gc` exited 75 for good.

## Cause

The survivor's row under its old address went only if a call reached it there.

## Fix

A lone origin drops any row whose address the log has neither as away nor as forgotten, since that can only be its own. A founding now lists every member that it leaves out as away. This also frees a farm that 0.5.0 left in that state.

## Test

`fixed/n1617-lone-survivor-waits-for-itself.sh`.
