# N800: a commit succeeded though only one origin had its last step

## Who found it

A model tester, working on origins, at e6407e2. 352526e has no such step.

## How it showed

The second origin died during the last step, and `commit` exited 0. The job discarded its disk, and the first origin then lost its own.
The image stayed unfinished for good.

## Cause

[N63's fix](N63-failed-commit-on-one-origin.md) took a step that was made on one origin for success.

## Fix

The command repeats the step until every origin has it, or as many as `--min-origins` asks. Otherwise it exits 75.

## Test

`TestACommitOutlastsAnOriginThatIsLostAtItsLastStep/the_other` and `TestACommitThatIsInterruptedInDoubtSaysSo`.

## Cost

Such a commit waits for up to a minute. If it then fails, [others may be able to attach the image](N880-commit-cut-off-at-last-step.md),
which is the lesser harm.
