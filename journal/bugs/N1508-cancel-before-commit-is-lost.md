# N1508: a cancel just before the commit is lost

## Who found it

A model tester, working on the jobs part.

## How it showed

`run` got TERM while it waited for the node to keep the disk. It then published the image, moved the tag and exited 0.

## Cause

Each step of the job's end caught signals anew, in a context of its own.

## Fix

One context covers a passed job from before its attach to its exit, and ends on HUP, INT, QUIT or TERM. A failed job gets one new
context for its whole end, since a signal may be what failed it.

## Test

`TestACancelBeforeTheCommitPublishesNothing` and `test/known/fixed/n1508-*.sh`.

## Cost

None. The run exits 75 and keeps the disk, as after a cancel during the commit.
