# N1524: `gc` removes the image that `tag --back` needs

## Who found it

A model tester of the log.

## How it showed

Three releases in a row were rolled back. `gc --keep-last` kept those three, and removed the one that the next rollback led to.

## Cause

`--keep-tagged` counted the tag's latest images, undone ones included. `tag --back` skips those.

## Fix

`gc` also keeps what that many rollbacks in a row would reach. It finds them by making those moves on a copy of the tag, so the two cannot
disagree again.

## Cost

A tag can keep up to twice `--keep-tagged` images.

## Tried

Keeping only the way back was weighed. A mistaken rollback could then not be undone after a `gc`, which 0.5.0 allowed.

## Test

`TestRetentionKeepsWhatRollbacksWouldReach`, the scene `rollbacks`, and `test/known/fixed/n1524-*.sh`.
