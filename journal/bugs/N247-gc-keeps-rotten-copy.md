# N247: `gc` kept the rotten one of two copies

## Who found it

A model tester, working on the operator part.

## How it showed

A piece was stored twice, and the newer copy had rotted behind the page cache. `gc` deleted the other.

## Cause

It chose by a read through the page cache.

## Fix

It chooses by an inspection: see [X3](X3-publish-trusts-rotten-piece.md).

## Test

`TestCollectKeepsTheCopyThatIsSoundOnTheDevice`.

## Cost

Nothing.
