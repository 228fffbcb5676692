# N1484: `commit --store` missed a name that was given away during its last reading

## Who found it

A model tester, who was given the fix of [N1446](N1446-store-publish-asks-only-at-start.md) to break. 352526e asks no origin at all.

## How it showed

As N1446, with a commit whose store was on a slow disk. The name was given away 6 s before the commit ended.

## Cause

A commit reads the whole image from the store after its second question.

## Fix

It asks again after that reading.

## Test

`TestACommitIntoAStoreLooksItsNameUpAfterItsLongReading` fails without the fix.

## Cost

A silent origin costs such a commit 9 s.
