# X189: exit codes say the wrong thing about a repeat

## Who found it

Earlier model testers left the lead, and a model tester of the operator's tools reproduced two parts.

## How it showed

A publish to a full origin exited 1, and succeeded once there was room. A contributor's `publish --warm` published, and then exited 75 every time.

## Cause

The origin answered ENOSPC as an internal error. The command checked a contributor's key beforehand for `--tag` and `--early`, but not for `--warm`.

## Fix

Every route of an origin answers a full disk or quota as worth retrying, in `statusOf`. `publish --warm` with a contributor's key exits 2 before it
sends anything.

`drain --undo` exited 1 on an immutable data folder. An undo that cannot be saved now exits 75, as a drain does.

A signal at a job's start and `/readyz` on an immutable folder are unchanged: see [the tester's report](../testing/operator-0.5.0.md).

## Cost

A contributor's `publish --warm` no longer publishes.

## Test

The three `test/known/fixed/x189-*.sh`.
