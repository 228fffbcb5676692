# X114: `gc` frees the image of an export or a standalone run

## Who found it

It was already known. A model tester wrote its script.

## How it showed

After `rm` and `gc`, a running `export` failed, and the reads of a `run --standalone` hung.

## Cause

Only hosts could claim an image.

## Fix

Both take [a hold](../roots-of-gc.md) with every origin before they read, and take it again after a break. `gc` names the key and the
address that hold an image.

## Cost

One round trip before the first read, and one at the end. A reader that is killed holds its image for an hour, unless `--grace` is shorter.
One that is silent for longer can lose a removed image. A key that holds 16 removed images gets no further one, and the command exits 75.

## Test

The tests in `internal/origin/holds_test.go`, the scenes `export` and `standalone run`, and `test/known/fixed/x114-*.sh`.
