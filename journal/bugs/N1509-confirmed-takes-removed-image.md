# N1509: `--confirmed` takes a removed image if the VM has a disk

## Who found it

A model tester, working on the jobs part.

## How it showed

A repeated `attach --confirmed` exited 0 for a removed image. With no origin, so did a pinned name and a resume.

## Cause

`compareImage` took its short cuts without looking at the flag.

## Fix

With the flag it always asks the origins, and takes their answer.

## Test

`test/known/fixed/n1509-*.sh`.

## Cost

`--resume --confirmed` needs the origins, and fails if its tag has moved.
