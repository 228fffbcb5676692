# N1140: a commit reported a copy that lacked its last step

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

One origin's disk turned read-only just before the last step of `commit --min-origins 1`, which reported 2 copies of 2. The other then lost
its disk, and the image was unfinished for good. This is the rest of [N800](N800-confirmed-commit-on-one-origin.md).

## Cause

The command counted the origins that took the pieces. Its test of `--min-origins` counted those that had the step, with pieces or without.

## Fix

The reply names the runs that have the step. Both counts take only origins that have the step and the pieces.

## Test

`TestACommitCountsOnlyTheCopiesThatHaveItsLastStep`.

## Cost

A field in the reply.
