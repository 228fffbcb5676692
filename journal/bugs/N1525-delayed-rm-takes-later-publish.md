# N1525: a delayed `rm` removes a later publish

## Who found it

A model tester of the log.

## How it showed

`rm NAME` was killed while its request was held up. The name was then published, and the request removed it.

## Cause

A removal was void only if a tag had moved since it began.

## Fix

It is also void if a publish of one of its names has succeeded since, be that a repeat. The log's recent decisions already show this, so
there is no new state. An `rm` that still lives begins again.

## Cost

One more entry for an `rm` that races a publish of its name.

## Test

`TestADelayedRemovalTakesNoLaterPublish`, which cannot miss, and `test/known/fixed/n1525-*.sh`.
